# `admin restart` could succeed with every front dead

**Status:** fixed.

**How it showed.** An independent test of the operator's tools saw it by reading.

**Cause.** It went only by the cluster's health, and fronts and mirrors are clients.

**Fix.** One that was ready before its restart must be so again. One whose metrics port cannot be reached from the operator's
machine is still not checked.

**Cost.** It waits for each front.

**Test.** `a_restart_stops_at_a_front_that_does_not_come_back`.

**Topic:** In the clients and commands.
