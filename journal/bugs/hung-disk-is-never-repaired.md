# Beside a hung disk, chunks never got their third copy

**How it showed.** One node's syncs never returned. It was not named, chunks stayed short for good,
and `cluster remove` never ended. The second script is `hung-disk-is-never-replaced`.

**Cause.** A node called itself failing only when all its upkeep threads were stuck, and seals use
none of those. Once they were stuck it could give no inventory, and repair failed unless every
holder gave one.

**Fix.** Every call to the disk is timed, and one that has waited for ten seconds makes the node
failing. It then refuses the keeper's writes at once, and still lists and reads, on threads of their
own. Repair goes on without a holder that fails. That holder counts as silent, so the rules for
ending a move are as strict as before, and it keeps its chunks. A repair that is under way is
dropped when its group gets other members.

**Test.** `p1_c_a_node_whose_disk_hangs_is_named_and_replaced` printed `gave up waiting until it is
replaced`. `p1_h_a_seal_whose_sync_hangs_shows_in_the_status` guards the first half, and
printed `left: (true, Good)` without it. Both scripts
now exit with 0.

**Attempt to break it.** Both scripts passed on the release program. A node was then held in every
call on its folder, in its reads alone, and in its syncs while it had the last copies. Each time it
was named and its chunks were copied, and in the first two it was removed with no flag. With two
hung disks in one group every chunk became whole, but `apply` went on waiting, which is
[a bug of its own](two-sick-disks-hold-up-a-move.md).

**Cost.** Two short locks for each write, sync and uncached read. A disk that takes ten seconds over
one call makes the cluster unhealthy meanwhile.

**Topic:** In the keeper and storage.
