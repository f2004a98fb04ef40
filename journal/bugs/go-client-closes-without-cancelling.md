# A Go client closed its connections without cancelling their streams

**Found by** an independent test of live uploads.

**How it showed.** A program gave up a live upload, closed its client and exited. Followers were still given that upload.

**Cause.** `Close` returned before anything had been written, so the gateway saw a lost connection, whose upload may be resumed.

**Fix.** `Close` cancels each stream, and waits until that has left.

**Cost.** It can take a second for each connection that is blocked.

**Test.** `TestO167AClientThatQuitsCancelsItsStreams`.

**Topic:** In the clients and commands.
