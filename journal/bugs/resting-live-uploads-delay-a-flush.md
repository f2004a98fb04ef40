# Thousands of resting live uploads delayed another's flush

**Found by** an independent test of the transport.

**How it showed.** Beside 5,000 followed uploads that rested, a flush took hundreds of milliseconds to reach its follower.

**Cause.** Each followed upload keeps a request waiting at all three replicas, and a link has room for 3,072. [An earlier fix](followers-stall-beside-a-sound-upload.md) kept a sixth for uploads that have
grown within a second, and the first script has passed since. With 2.3 s between flushes, the bug was still there: three of nine took 64, 150 and 208 ms.

**Fix.** When a node's waits are scarce, a resting upload is waited for at one replica at a time.

**What is left.** A gateway can wait for about 2,500 resting uploads for each storage node, which is thrice as many as before. Beyond that, the first flush after a rest waits its turn. One request that waits for many chunks would lift that, and was not built.

**Cost.** While waits are scarce, a replica that hangs can delay such a flush by 3 s.

**Tests.** `p5_d_thousands_of_followed_uploads_that_rest_hold_up_none_that_grows` and `l_d_each_resting_upload_is_awaited_somewhere_though_no_node_has_waits_for_all`.
[The script](../../testing/known-bugs/transport/resting-live-uploads-delay-a-flush.py) of what is left is expected to fail.

**Topic:** In gateways and the S3 front.
