# The tests passed although a node panicked or aborted

**How it showed.** With a panic planted in one request of fifty, the fault suite passed with 457 panics in its gateways' logs.
`.ci/run` also passed without root or ffmpeg, by leaving those tests out.

**Cause.** A panic ends only its task, the cluster outlives any one node, and clients try again. No harness read the logs of a test
that had passed, or asked how a node had ended.

**Fix.** The lab's test process adopts the nodes, and so learns each one's exit status. When a cluster is dropped, its test fails on
a panic in any log, even that of a node which has been removed, and on any end but a kill or a clean stop that was asked for. A test
may excuse one process's exit with an error, but never a crash. The fault suite does so only for a node whose own disk it fails, and
a keeper's crash point exits as if killed, so no other death of a keeper is excused. The shard's harness, S3 fronts, and the Go, Python
and S3 harnesses check logs and processes too. `.ci/run` sets `CI=true`, with which no test is left out for want of root or a program.

A kill counts too, unless the test sent it, since the kernel kills a node when memory is short. The only panics that are allowed are
those by which raft-engine reports a failed system call or damage, which a member catches. [The fault suite's
page](../../docs/testing/fault-suite.md#what-every-harness-allows) lists what is still allowed.

**Test.** `the_harness_fails_a_test_in_which_a_node_has_panicked` printed `a gateway panicked, and the test passed`, and the tests
beside it do the same for an abort and for an error. By hand, `KEELHAUL_DEFECT=panics` now fails the Go, Python and S3 suites.

**Attempt to break it.** The four tests of the harness were run again, and pass. By reading, two
things still passed unseen: any panic inside raft-engine, and a node that the kernel kills for lack of
memory, which looks like a test's own kill. Both were then mended. Without that,
`the_harness_fails_a_test_in_which_another_has_killed_a_node` printed `a storage node was killed, and the test passed`, and its twin
for the shard's harness did not panic. Those tests send the signal themselves: no real shortage of memory was made.

**Cost.** None in the product. The check found no panic or crash in the suites as they were.

**Topic:** In the tests.
