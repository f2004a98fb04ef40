# Two sick disks in one group kept its move from ever ending

**How it showed.** Two disks of one group hung or refused writes. Their chunks were copied, but
`apply` and `cluster drain` waited for ever. It has no script.

**Cause.** A move ends only when all its leavers but one refuse the old epoch. A node did that by
waiting for its seals and writing its superblock, and these could do neither.

**Fix.** A leaver that fails at that is asked to refuse the epoch in memory. It does not wait for
the seals that are under way, but answers them as stale when they end. So each seal that it has ever
confirmed is in its index by then, which is all that the move needs. A node that restarts seals
nothing until it has read the map. A member must still record the epoch, so no move ends on a sick
one. A chunk that only the sick disks have, and cannot read, still holds the move up.

**Test.** `p1_c_a_hung_disk_and_a_read_only_one_that_share_groups_can_be_drained` printed `gave up
waiting until the drain has ended`. With only the stale answer taken out,
`p1_c_a_seal_that_a_hung_disk_holds_up_fails_once_it_has_been_disowned` printed `assertion failed:
matches!(sealing.await, Err(Error::StaleEpoch { .. }))`.

**Attempt to break it.** On a debug build, two disks hung together under writes, twice over, with
five nodes and with eight. The second time the keeper was killed too, and both nodes after they
woke. Every move ended within 20 s, and all of some 500 objects read back without those two nodes.

**Cost.** One more short lock for each seal, and a new field in a request.

**Topic:** In the keeper and storage.
