# A catalog member whose disk hung stayed ready

**Status:** fixed.

**Found by** an independent review of the readiness gates.

**How it showed.** With the leader's disk frozen, the status was unhealthy, but every `/readyz` gave 200. Stopping one other machine then stopped the shard.

**Cause.** A member was ready whenever it had a leader and waited for nothing.

**Fix.** `/readyz` fails on the fact that the status reports as a disk that is too slow. `/servez` is unchanged.

**Cost.** A roll that goes by `/readyz` waits for such a member.

**Test.** `p1_h_a_member_whose_disk_hangs_gives_no_leave_to_stop_another`.

**Topic:** In the catalog.
