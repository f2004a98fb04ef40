# A disk whose scrub was overdue, or that had been away, counted as sound

**Found by** a review of admitted limits, and an independent test of [the earlier fix](shelved-disk-counts-as-sound.md).

**How it showed.** The cluster was healthy over damaged copies in three cases that a scrub could have covered. A disk had been
shelved before its first pass ended. A running node's pass took longer than `scrub_period`. Or a disk came back within that period.

**Cause.** The age of the last pass was looked at only at a start, and only if there had been one.

**Fix.** The superblock dates the folder, and the first pass is due a period later. A running node counts the period by its
monotonic clock. The notes, which are saved every 3 s, have the time, so a start can tell that the folder has been out of use for
an hour. In each case the cluster is unhealthy until a pass ends.

A shorter absence counts as a restart. Its copies were read as lately as a running node's, so
[the argument about unread damage](../limits-of-any-design.md#unread-damage) covers it.

**Cost.** A full disk of 16 TB that was away for an hour keeps the cluster unhealthy for a week, unless its `scrub_rate` is raised.

**Tests.** `testing/system/keeper/scrubs.rs`.

**Topic:** In the keeper and storage.
