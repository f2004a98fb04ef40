# A mirror followed a source that had been put back, once its cursor had expired

**Status:** fixed.

**How it showed.** An independent test of the mirror's fixes left a refusing mirror running past `feed_retention`. It then deleted
the only copies. One that had been stopped never refused at all.

**Cause.** The only proof was in the feed, which is trimmed. Each name's own test passes as soon as its number has risen again.

**Fix.** The place records a refusal. It also has the mark of the source's last confirmed root write, which is tested against that
shard's reigns when the cursor has expired. A stopped mirror can still miss a snapshot of running machines if the root has had no
write or election after it that the mirror saw, or 256 leaders since.

**Cost.** Two small requests to each cluster's root every 2 s, a new message in the protocol, and some 20 bytes in a place.

**Test.** `a_source_that_was_put_back_is_refused_though_its_feed_and_its_versions_have_gone_past`.

**Topic:** In the clients and commands.
