# A node that was started just after its predecessor was killed exited

**How it showed.** The script for [an old disk in a restored shard](old-disk-overwrites-a-restored-shard.md) gave no
verdict on an idle machine. A member that it had killed and started again said `cannot listen on 127.0.0.1:21386: Address
already in use`. It was always the port for metrics, which a node binds first, and never in the ephemeral range.

**Cause.** A killed process keeps its ports until its last thread has freed its memory. The script waited until every thread
in `/proc/PID/task` was a zombie, but that list can stop short while threads are ending. In 4 kills of 90 its test passed
within 0.6 ms, when the kernel still counted two threads, and the port stayed taken for another 5 to 14 ms. So the script
started the node too soon, as `kill -9` and a start in any shell would. `cluster start` goes by the kernel's count, and was right.

**Fix.** A node whose port for metrics is taken tries again for two seconds. The lab listed threads in the same way, and the
audit looked only at the first thread. Both now go by the count. A node with no port for metrics does not wait, and nor does
an S3 front: they stop with the same clear error as before.

**Test.** `a_node_waits_for_a_port_that_its_predecessor_has_yet_to_let_go` printed `cannot listen on 127.0.0.1:22961: Address
already in use`. The script, unchanged, exited with 0 in three runs of three. So it did without the fix, since that machine was busy, and
the race needs idle cores. It also exited with 0 at `2f2e26ed`, in a run of all 111 scripts.
With no wait at all between the kill and the start, 8 nodes of 40 exited without the fix, and none with it.

**Cost.** A node whose port for metrics belongs to another program says so two seconds later. If that program answered `/healthz`
and `/readyz`, `cluster start` took it for the node, which [has been fixed too](start-takes-a-stranger-for-the-node.md).

**Topic:** In the clients and commands.
