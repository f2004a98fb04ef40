# Viewers that had left used up the share of their URL

**Who found it, and how it showed.** A rerun of an earlier bug's script. A hundred players each got a range of a live upload and closed, and the 96th got `SlowDown`. `3cb3b402` served it.

**Cause.** A regression from the shares of connections. A viewer that has closed its side keeps its place for a second, since it may still be reading. A full front lets a newcomer wait for that, but a full share refused it at once.

**Fix.** If any viewer has just left, a request that finds its share full waits for a place, for up to 2 s.

**Cost.** A `SlowDown` that is due all the same can come that much later.

**Test.** `test_p5_viewers_that_have_left_do_not_use_up_the_share_of_their_url` in `testing/interop/test_connections.py`.

**Topic:** In gateways and the S3 front.
