# A member that was restored with its memory, and then crashed, trusted its old disk

**Found by** reading the guarantees beside those of `195dfb0a`. [The fix for a crash](three-down-after-one-crash.md) had added an exception to them.

**How it showed.** With one member of three dead, another's folder and its file in `/dev/shm` were copied, and 20 writes were saved. It was killed, and both
copies were put back. It answered after a second, beside a member that had heard from it since the copy.

**Cause.** The count in its memory was as old as its disk, so they agreed. The other member was asked only whether a later *run* had come, and not how far that one had got.

**Fix.** The file also has the [counts of messages](member-restored-with-its-memory-votes.md) that the run has told the others, each written before it is told. The next run
goes on from them. They cannot rise until the other member has heard that run, so its first words show whether they have fallen. If so, the other does not vouch for it, and it
waits for both, as it did before the exception. No message has changed.

| Other ways, neither built | Why not |
|---|---|
| Tell the others the count of the log's writes. | It changes the nodes' protocol. And a member that was heard between the snapshot and its next sync would pass. |
| Undo the fix for a crash. | It would be as safe, but a shard with one dead member would again stop at a crash. |

The same files piled up: a run removed only the one that its log named, so an old or empty disk left one for good. Their names now begin with a hash of the
member and its folder's path, and a start removes all that do. A member that is killed and never started again leaves one, until the machine restarts.

**Cost.** One more write to memory for each write to a link, a page of `/dev/shm`, and a listing of that folder at each start and stop. Speed was not measured. A member
that crashes in `fff2ca70` and starts in a later build waits for both others. So does one that crashes in `fff2ca70` beside a later one.

**Tests.** `p1_b_a_member_that_comes_back_with_its_memory_and_crashes_does_not_trust_its_disk`,
`a_run_that_goes_on_from_a_snapshot_is_no_successor_however_much_it_is_told`, and `a_member_leaves_one_file_in_memory_when_it_crashes_and_none_when_it_stops`.
The first passed without the fix as long as it had an election timeout of 2 s, since its 5 s of silence were over before the election. Two older tests
had that scene, and now wait for 10 s.

**Topic:** In the catalog.
