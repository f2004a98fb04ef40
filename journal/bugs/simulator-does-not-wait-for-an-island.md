# The simulator's recovery did not wait out an island's leases

**Found by** a second reading of the checks, in two of 36 new seeds.

**How it showed.** `a gateway that has missed a recovery still serves`, about 63 s after the island was cut off.

**Cause.** The test. `recover` waits 100 s if abandoned members may still serve, and otherwise 20 s. The simulator calls its steps one by one,
and always asked for the shorter wait. A gateway's storage lease lasts 90 s.

**Fix.** It chooses the wait from the plan, as the command does.

**Test.** `make sim`. Twelve histories of rollbacks, with 14 islands, pass. The two seeds have other histories by now, so they were not replayed.

**Topic:** In the tests.
