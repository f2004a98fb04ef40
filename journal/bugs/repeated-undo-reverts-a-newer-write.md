# A repeated undo reverted a newer write

**Found by** an independent test of the stated limits.

**How it showed.** An undo put a name back, a job wrote it anew, and the undo was interrupted and run again, as the guide says. The new write was replaced.

**Cause.** Each run spared only what was written after it had itself begun.

**Fix.** The list of versions shows the earlier run's work, by `restored_from`. A write on top of that may be sound, or the same damage again, and the histories are the same.
So the name is spared, the others are put back, and the undo ends with an error that says how to go on. A delete or another undo on top is reverted, since that loses nothing.

**What was set aside.** An `--until` that the first run prints would leave the plain repeat unsafe. To date the first run by its earliest restore would let a trial on one name shield all later damage to the others.
So a name that the first run never reached is put back, though that run would have spared it. Its newer version is kept.

**Cost.** The second undo of overwrites that came twice needs another time.

**Test.** `o_137_a_repeated_undo_spares_what_was_written_over_its_work_and_says_so`, and Go's of the same name.

**Topic:** In the clients and commands.
