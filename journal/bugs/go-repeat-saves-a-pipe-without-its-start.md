# Go's repeat of a put saved a pipe without its first bytes

**Found by** an independent test of the libraries.

**How it showed.** The context ended while the encoder was starting. The repeat saved all but the header, and returned nil.

**Cause.** A source counted as spent only if the upload had taken some bytes. Those that came after its end were dropped uncounted.

**Fix.** What leaves the source is counted.

**Cost.** None.

**Test.** `TestP2cAPipeWhoseFirstBytesCameAfterItsPutHadEndedIsSpent`.

**Topic:** In the clients and commands.
