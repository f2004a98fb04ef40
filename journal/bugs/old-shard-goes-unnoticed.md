# A shard that had gone back in time could go unnoticed

**How it showed.** The keepers were down while a shard's members were copied and 20 objects were
saved. All three were put back on those copies. Ten objects were gone, and the status was healthy.
This is X25 of the list of promises, against promise 100.

**Cause.** Only the keeper raises a shard's [watermark](../replaced/watermarks.md), so writes that were made
while no keeper ran left no trace outside the shard.

**Fix.** The gateway that confirmed a write is its witness. A place in the log would not do, since an
old copy goes on counting, and uses the same terms again. So each leader draws a random id before it
first writes, and the shard keeps the last 64 ids with the place at which each began. The answer to a
write has a *mark*: that id, and the index of the last write. A gateway shows its latest mark with
each request, and every second or two while it is idle. A leader whose shard lacks the mark records
that through the log, which a deposed leader cannot do. The shard then refuses every gateway, for all
but the cluster map, and the keeper reports it and holds collection. A new leader of the keepers leaves
the watermarks alone for two rounds, so that the latest folders still pass if they are put back.

A mark says nothing of another creation of the shard, so a restore or a shard that is added again
raises no alarm. `resume-collection` and the override *pardon* the shard, which voids earlier marks.

**What was left.** If every gateway that confirmed a lost write had restarted too, and no keeper had told
a storage node, nothing showed the loss. That needs a second, synced record of each commit outside its
shard, which [was added later](old-shard-passes-once-its-witnesses-restart.md).
Until a witness reaches the old copy, other gateways get its old answers. A mark
is also lost if it is more than 64 leaders old. A leader that was deposed as it answered gave none, and
[now calls the outcome unknown](old-shard-passes-if-no-storage-node-has-its-marks.md).

**Test.** `p1_h_a_copy_from_while_no_keeper_ran_is_refused_until_the_latest_folders_are_back` and
`p1_h_a_root_from_while_no_keeper_ran_is_refused_until_it_is_accepted`, which without the fix printed
"gave up waiting until it is noticed", and `p1_h_an_old_copy_is_refused_however_far_it_has_gone_on`,
which printed "a saved write is missing". `p1_h_a_loss_that_an_override_has_accepted_does_not_stop_the_shard`
guards the pardon. The script passed unchanged. The simulator's gateways keep marks too.

**Attempt to break it.** A reading found that changes of the map had no mark, so that a lost
revocation went unnoticed. That was mended. On a debug build, a single lost write, a lost revocation
and a witness that was paused were then each noticed, and 72 faults with an upgrade in random order
raised no false alarm. The first two were noticed on the release program too. When the witness was
restarted before the copies were put back, a saved object was missing and the status healthy, as is
said above. The status was also healthy when the keeper had run for most of a minute since the
copies, but every node had been killed.

**Cost.** A leader reads one more key for each batch, and commits one more entry in each term. Requests
are about 30 bytes longer. An idle gateway reads each shard that it has written to every second or two.
A shard that is known to have lost
writes no longer serves until an operator acts. Old folders still open.

**Topic:** In the catalog.
