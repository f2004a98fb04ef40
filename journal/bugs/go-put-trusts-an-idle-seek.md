# Go's `Put` lost the first block of a stream that only seemed to seek

**Found by** an independent test of the clients.

**How it showed.** A pipe in AWS's `ReadSeekCloser` was saved without its first 16 KiB, and `Put` succeeded.

**Cause.** That type's `Seek` succeeds and does nothing. `Put` took it for an empty file that had grown, read a block, and went back to the start, as it thought.

**Fix.** A source that seems empty must show that its position can move. Otherwise it is a stream. `PutPart` and the CDK's `Upload` share that code.

**Test.** `TestP2cAStreamThatOnlySeemsToSeekIsSavedWhole`.

**Topic:** In the clients and commands.
