# The simulator wanted health beside a disk that kept losing chunks

**Found by** the simulator's seed 271090030, at `1fa331e4`.

**How it showed.** Two minutes after bad sectors, every chunk had its copies, and the only problem was `its disk is failing`.

**Cause.** The test. Its bad sectors stay bad when they are written again, so mended chunks were damaged a second time. A node had
[learnt to report that](healthy-beside-a-disk-that-does-not-work.md), and the simulated operator still waited for health before replacing the disk.

**Fix.** The status names that cause, and says to replace the disk. The operator does so once that is the only problem, and only of a disk that has
bad sectors. A node that is failing for any other reason still fails the history.

**Test.** `a_cluster_keeps_its_promises_under_faults_and_recovers_after_them`.

**Topic:** In the tests.
