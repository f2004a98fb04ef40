# The simulator waited for health beside a disk that it had damaged twice

**Found by** seed 271100374 of the cluster simulator, on `b60a6265`.

**How it showed.** The status said for 120 s that a disk keeps losing chunks that were mended, and must be replaced.

**Cause.** That was true. The disk had been damaged at 46 s and at 91 s, and nine chunks were hit both times. The simulated operator replaced such a disk only if it had bad sectors.

**Fix.** It replaces any disk of which the status says so, if the simulator's own count shows more than one loss. After a single loss, that status still fails the history.

**Test.** That seed. No mutant guards it, since the product has not changed.

**Topic:** In the tests.
