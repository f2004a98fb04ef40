# One old disk overwrote a shard that had been created again

**How it showed.** One member started on a folder from before a restore. It was elected, the others
copied its store, and 200 of 200 objects were lost. `old-disk-overwrites-a-shard-added-again` showed
the same with no restore.

**Cause.** A shard that is created again has the same identity, and counts its terms from nothing,
so the old log was the most up to date.

**Fix.** `--create` draws a random mark for its member. Members exchange and keep all the marks that
they know before they act on any other message, and two that know different marks for one member
ignore each other. That holds before the new shard's first election too, which a number drawn by its
first leader would not. A member that is outnumbered by a majority that has served moves its files
to `kept/`, which only an operator removes, and is refilled. Copies of a store and the witnesses of
a read are checked likewise.

At first a second `--create` drew another mark, so that a new shard never formed
(`a_member_that_has_met_another_and_never_served_may_be_created_again`). A member that has never
served now keeps its own.

That in turn let a shard that was created beside its old `marks/` pass for the old one. The mark is
now kept only beside a log that `--create` made
(`p1_b_a_shard_that_is_created_beside_its_old_marks_is_another_creation`).

An old disk whose marks had been removed, as empty files may be, was a stranger to nobody. With
entries and no marks it now counts as older than marks (the case `without_its_empty_files`).

**Test.** `p1_b_a_disk_from_an_earlier_creation_gives_way`, which without the fix printed "of 20
saved writes, left: 20", and the other tests in `testing/system/shard/creation.rs`. Both scripts say
"the old disk cost nothing".

**Attempt to break it.** Both scripts passed on the release program. Nothing was lost with two old
disks of five, one beside an empty disk, one copied over the new files, or kills while it gave way.
But a repeated `--create` kept a new shard from forming, and a second copy of one disk could not be
moved to `kept/`. And all 100 new objects were still lost in two ways: when the shard was created
again in folders that had kept their marks, and when the old disk's marks had been removed. All four
were mended, and the same steps now pass, the last on a debug build. The second has the test
`a_second_copy_of_one_disk_is_kept_beside_the_first`, which without its fix printed "Directory not
empty".

**Cost.** A new message between members, and nine bytes in each response. Old folders still open,
and count as one creation. If most members are created again by mistake, the last one no longer
refills them: the shard waits for an operator.

**Topic:** In the catalog.
