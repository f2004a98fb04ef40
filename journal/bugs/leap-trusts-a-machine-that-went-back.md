# A bare majority lost confirmed writes beside one machine on old disks

**Status:** fixed.

**Found by** an independent test of the catalog, and again by a review of the design.

**How it showed.** Three machines each had a member and a storage node. One was down while puts were confirmed. After a power cut it started, another started from a
snapshot, and the third was late. The two served overwritten bytes within seconds, and confirmed new writes. When the third returned the shard stopped, and a recovery could keep only one history.

**Cause.** [The leap](../bare-majority-leaps.md) exists because one member's disk may be old, yet it took the word of the storage node beside that member. The write's other note was on the silent machine.
The simulator missed it because it put members back without their machines' storage nodes.

**Fix.** [The notes must be enough without any one domain](../leap-needs-proof-without-any-one-domain.md), or an operator must vouch. The first opening after a leap had the same mistake:
a write that is only in a tail could be missed if its holder fell silent between the leap and the opening.

`proceed-without-proof` loses the same writes, and the manual denied that. It cannot be made safe, since it is the way out for disks that nothing can tell from old ones. The manual, the status and the log now say what it risks.

**Cost.** With one machine of three down, a power cut or the restart of another whole machine needs an operator. Three fields are new, and an older program may ignore or drop each.

**Tests.** `p1_b_a_machine_on_old_disks_beside_a_late_one_loses_no_write`, `p1_a_two_machines_of_three_serve_after_a_power_cut_once_an_operator_vouches` and
`p1_f_members_restart_beside_a_dead_machine_with_no_operator`. The proof's simulator fails whole machines, and has the mutants `leap-trusts-restarted-witnesses`, `opening-forgets-the-leap` and `restarted-witness-is-current`.

**Topic:** In the catalog.
