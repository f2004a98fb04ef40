# A stalled upload added up its lost connections, and gave up

**How it showed.** An upload whose source gave nothing failed after some 60 restarts of gateways in
Rust, or 35 in Go, though every move had succeeded.

**Cause.** Only new bytes cleared the count of failures.

**Fix.** It is one of four with [one fix](retries-outlast-the-timeout.md). An attempt that has
caught up with its source, and then waits for it for half a second, has got as far as it could. That
counts as progress, in both libraries.

**Test.** `an_upload_that_waits_for_its_source_does_not_add_up_its_lost_connections` printed `connection
lost: closed on this side`, and its twin in Go `timed out: connection lost: EOF`. The script exits with
0.

**Attempt to break it.** The script is right on the release program. A writer that paused between
its writes still gave up within 8 s when the cluster was paused, so the new kind of progress does
not make an outage endless.

**Cost.** None.

**Topic:** In the clients and commands.
