# A member that half answered kept a sound majority from serving

**Status:** fixed.

**Found by** an independent test of the catalog.

**How it showed.** One member's disk hung, and another restarted: the shard served nobody. So it was if two of three could not reach each other after a power cut, and if one of the two new
members of a growing shard did not answer. A dead member did less harm.

**Cause.** A leap needed every member that answered pings to be adrift, and at least one not to answer. Pongs need no disk, but replies to a rejoin do, and a member with an empty disk is never adrift.

**Fix.** Any majority that is adrift may leap. A member whose sync has lasted an election timeout is not adrift, and if it leads it gives way once callers complain. Safety never rested on the others' silence, which a partition can give at any time.

**Cost.** None was found.

**Tests.** `p1_f_a_member_restarts_beside_one_whose_disk_hangs` and `p1_f_three_of_five_restart_beside_an_empty_disk_and_a_dead_member`.

**Topic:** In the catalog.
