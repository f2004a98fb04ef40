# A change gave up waiting when one request for the status timed out

**How it showed.** [A soak](../runs/audits.md) on an overloaded machine failed after four minutes, because `cluster add`
exited while groups were still moving. The cluster carried the change on.

**Cause.** The loop in which `apply`, `restart` and the `cluster` commands wait passed on the first error from any request for
the status. A report is slowest just when the cluster has most to do.

**Fix.** The loop shows an error that may pass as one more thing that it waits for, and asks again. It gives up after ten in a
row, or at once for one that will last, such as a revoked token. A command's first request is as before, so one that cannot
reach its cluster at all still fails within its timeout.

**Test.** `a_change_is_waited_for_though_a_request_for_the_status_times_out` printed `keelhaul: timed out: waiting for an answer`.

**Cost.** If the cluster goes down for good during the wait, the command ends after ten timeouts, which is five minutes by default.

**Attempt to break it.** Its test passed five times in five on two busy cores. By reading, a missed report can never end the wait as a success.

**Topic:** In the clients and commands.
