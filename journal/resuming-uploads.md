# A resumed upload is verified with one running checksum

When its gateway dies, an upload goes on from its last *checkpoint*, which is the beginning of the
body that the cluster has made durable. The client verifies that checkpoint with one running
checksum, and does not read those bytes again.

**Status:** decided in the first version, and still in force. A source that cannot be read twice is
called a *pipe*, and [has an entry of its own](keeping-a-pipes-bytes.md).

## Why not read it again

A resumed upload must not build on a checkpoint of other bytes. Reading the prefix again proves it,
but at 7 GB of an 8 GB video that is the cost that resuming was meant to save. Keeping the running
checksum at every block costs memory, and a pipe cannot be read again at all.

The client keeps one number: the checksum at the furthest point that it ever read to. It takes the
checkpoint's checksum on trust, continues the sum from there, and on passing that point must arrive
at the same number. The bytes in between had to be sent again anyway. The same test catches a source
that changed between attempts. Only a new process, which has no such number, reads the prefix.

A 1,200 MiB file whose gateway was killed read 19, 34 and 51 MiB again. One whose client was killed
after 400 MiB, and run again with the same key, sent 1,216 MiB in all.

Reading the gateway's code showed a bug: after a mismatch the useless checkpoint stayed, so the new
body could make none of its own. `Put.start_over` throws it away. A pipe never uses it, since it
could destroy the checkpoint of another process with the same key, which cannot go back.

**Topic:** Failure, repair and collection. Reading the saved bytes again is the cost that resuming is meant to save.
