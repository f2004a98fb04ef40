# A failing disk was never replaced in a group that was already moving

**How it showed.** A disk's writes failed while nodes were being added. Five groups stayed in their
moves, and `cluster remove` never ended.

**Cause.** A broken node was only drained, and a drain skips groups that are moving. Those could not
end without it.

**Fix.** A broken member is replaced at once, as a dead one is. It stays a leaver, and is still
copied from.

**Test.** `p1_c_a_failing_disk_is_replaced_in_groups_that_are_moving` printed `gave up waiting until
it is replaced`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. A disk that had failed, recovered
and been given groups again was then made to fail a second time, while a node was added. It was
replaced again, every chunk became whole, and every object read back.

**Cost.** All of a broken node's groups move at once, within `repair_rate`.

**Topic:** In the keeper and storage.
