# A reader of the Go CDK lost its version at its end

**Found by** an independent test of the clients.

**How it showed.** A reader was read to its end, its object was replaced, and `grace` passed. A seek back then gave `NotFound`.

**Cause.** A download keeps its version only until its last byte, and the reader that stands in for it was opened only at the first seek.

**Fix.** It is also opened half a second after the last byte, unless the reader has been closed by then. So a plain read costs no second request.
We first held a lock while it was opened, and an independent test found that `Close` then waited for a cluster that was away.

**Test.** `TestP4dAReaderThatHasReachedItsEndHasAStandIn`.

**Topic:** In the clients and commands.
