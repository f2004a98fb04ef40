# The status was healthy beside a disk that did not work

Independent tests of the storage node found three ways. In each, no complaint was taken for proof.

| How it showed | Cause | Fix |
|---|---|---|
| One disk of three failed every write while clients only read. Another node was then stopped, and no write was saved. | An idle node wrote nothing, and a note that failed did not count. | A node saves its notes again every 3 s, and any save that fails makes it failing. |
| The files of notes were removed, and writes were confirmed on their handles. | Only numbered files and the superblock were watched. | Those two are watched as well, and the node stops. One that is written over in place is mended by the next two saves. |
| A node with 20 chunks found damage 500 times in 80 s. | Only writes could make a disk failing. | Nine chunks that are damaged again after being mended make it failing until it restarts. |

The notes serve as the trial because their room is set aside, so a full disk passes, and the folder needs no new file. To make removed files again would keep
the notes, but would race with an operator's `rm -r`. A rate of damage would have taken one bad stretch of sectors for a bad disk, and missed a bad disk at the default pace of the scrubber.

**Cost.** One sync every 3 s on each disk, which a note may have to wait for.

**Tests.** `p1_h_a_disk_that_takes_no_writes_is_named_though_nobody_writes`, `p1_h_a_storage_node_stops_when_a_file_of_notes_is_removed_while_it_runs` and
`p1_h_a_disk_that_keeps_losing_what_was_mended_is_failing`.

**Topic:** In the keeper and storage.
