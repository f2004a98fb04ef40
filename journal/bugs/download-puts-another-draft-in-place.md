# A download put another one's unfinished draft in place

**Found by** an independent test of the clients, in five ways.

**How it showed.** `cp`, `sync` and `mv` exited with 0 and a file of zeros, or of two versions, and `mv` removed the object. It took a folder that was cleared for a second run, a bucket that held a backed-up draft,
or two machines on a drive that does not share its locks. A resumed `sync --delete` also failed on its own drafts, and a new file got an old draft's mode.

**Cause.** The draft's name was made from the destination's. The commit renamed whatever had that name, and only `flock` kept two writers out of one file.

**Fix.** Every download makes a new draft with a random name, and checks before the rename that this name is still its file. One that resumes finds the old draft through the record, [copies its ranges](../resuming-cp.md#downloads) and removes it.
`sync` lists no draft on either side, and no copy of a folder downloads an object with a draft's name. Python's drafts already had random names, and the Rust and Go libraries write only to their callers' files.

An independent test of that fix found that a hidden draft kept a folder in a file's way for good. `sync --delete` now removes the drafts in such a folder.

**Cost.** A resumption copies what it keeps, and needs room for that meanwhile. Where locks are not shared, the later of two downloads to one file makes the earlier fail.
Going on from 600 MiB of 1,000 took 3.0 and 3.7 s, against 1.7 and 1.1 s, with debug builds on a busy machine.

**Test.** `a_move_whose_draft_was_removed_puts_no_other_draft_in_place_and_keeps_its_object`, `a_sync_that_deletes_goes_on_from_its_draft_and_takes_no_object_for_one`,
`a_download_does_not_get_the_mode_of_the_draft_that_it_goes_on_from` and `a_draft_is_taken_up_by_one_download_of_the_same_object_and_its_writer_is_shut_out`.

**Topic:** In the clients and commands.
