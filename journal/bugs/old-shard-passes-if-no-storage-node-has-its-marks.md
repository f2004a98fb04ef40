# A write was confirmed though no storage node had its mark

**How it showed.** The keepers and storage nodes were down while a shard's members were copied and 20 objects
were deleted. The gateways restarted, and the members were put back on the copies. The deleted objects
of that shard were back, and the status was healthy.

**Cause.** A write waited only a second for [its mark](old-shard-passes-once-its-witnesses-restart.md) to reach
a storage node, and once one had waited in vain, the later ones did not wait at all. An answer also had no mark if its leader
was deposed as it answered.

**Fix.** A write waits for its mark until its deadline, and its outcome is otherwise unknown. A resend is a command
too, so its answer has a mark that covers the first attempt, on any gateway. A leader that can give no mark answers
that the outcome is unknown, and the gateway asks the next.

An operator needs the cluster map while no storage node is up, so its changes do not wait. A change of the policy is committed, and a
revocation told to every gateway, and only then does the request wait for a mark. It takes a new one for that,
since a repeat may find nothing to change.

Writes now depend on the couriers, which therefore give up on no node. They also try those that the map calls down, and
allow a slow disk up to 12 s, where they allowed 1.5 s.

**Tests.** They are in `testing/system/keeper/marks.rs`. Without the fix:

| Test | It printed |
|---|---|
| `p1_h_a_delete_is_unknown_until_a_storage_node_has_its_mark` | "a delete is confirmed, and no disk has its mark" |
| `p1_h_a_revocation_is_in_force_but_unconfirmed_until_a_storage_node_has_its_mark` | "a revocation is confirmed, and no disk has its mark" |

A third guards the wait for slow disks. No test deposes a leader between its commit and its answer. The script
needs the deletes to succeed, and so [has been replaced](../changing-fault-tests.md).

**Attempt to break it.** Puts, deletes and copies saw no error with a gateway cut off from all storage, nor with every storage node
paused for 7 s. A delete was confirmed with all three filesystems full to the last byte, after a restart too. In 24 rounds of
kills and power cuts of all members, a gateway and a storage node, with no keeper, none of 7,330 puts was lost, and no false alarm came.

**Cost.** While a gateway reaches no storage node that can sync a mark, its deletes, empty puts, changes of buckets and
resends end as unknown, after the client's whole timeout. A node leaves 64 MiB of its disk free, so a full cluster still
deletes. It did not if other programs had filled every disk, and the marks needed another block, which
[has since been fixed](full-disks-leave-deletes-unknown.md). Changes of the policy take effect, but are reported
as unknown. Each costs one more command. Storage nodes must be upgraded before gateways, which is the usual order.

## Marks that were crowded out

A node keeps the marks of a shard's latest eight reigns. So an old copy that took writes under eight leaders, while no
keeper ran, left no evidence. Now a node answers the first mark of a new reign with those that have four later
reigns or more. The gateway compares the shard with them, as a keeper would, so each mark is compared five times before
it goes. That costs up to three reads after an election, for which no write waits. Without it,
`p1_h_an_old_copy_does_not_crowd_out_the_marks_that_it_lacks_while_no_keeper_runs` printed "the old copy has outlasted the marks that it lacks".

**Topic:** In the catalog.
