# The pacer starved bulk for a delay that bulk did not cause

**Found by** an independent test of traffic, and on 256 machines.

**How it showed.** After a route went from 0.7 to 10 ms, an empty link carried 6 MB/s of 50. A gateway that stalled for 70% of the time carried a twentieth of its downloads.

**Cause.** A delay that was over the target, and too short for a stranger's queue, counted as our own however little we sent. On such paths the reserve could not grow.

**Fix.** [A window allows for what remains when bulk pauses](../pacing-by-what-remains.md), and grows again under half of its best rate. Those two cases now carry 97 and 99% of what is asked for.

**Tests.** `t_71_a_route_that_becomes_a_little_longer_does_not_starve_bulk` and `t_71_nor_does_a_machine_that_begins_to_lose_half_of_its_time`.

**Cost.** Every paced link pauses every 2 s, for 0.5% of a quiet link and about 3% of a noisy one. Small operations wait longer on a noisy path, since it carries more.

**Topic:** Sharing connections and memory.
