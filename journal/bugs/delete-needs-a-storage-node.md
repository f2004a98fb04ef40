# A delete is not confirmed while the only storage node is down or very slow

**Status:** open.

**How it showed.** Of 1,000 new seeds of `make sim`, 14 failed with "cannot be deleted". Each has one storage node, and
fails in its last part, where everything is deleted. In most, such as 99000198, that node is down meanwhile. In 99000297 its disk is slow.

**Cause.** [No write is confirmed without its mark](old-shard-passes-if-no-storage-node-has-its-marks.md) on a storage node. That fix
recorded this cost, but no new seeds were run after it, and those that `make test` replays lack the case.

**Why it stays.** To confirm such a delete would bring that bug back, which loses data, and
`p1_h_a_delete_is_unknown_until_a_storage_node_has_its_mark` forbids it.

**With one shard, no fix exists.** Only the members and the storage nodes have disks. If a delete were confirmed while no storage node can be written to,
copies of the members from before it, and a restart of the rest, would leave all as if it had never been sent.

**With more, we tried other shards' disks.** In [the patch](../patches/neighbours-confirm.patch), two of a shard's [neighbours](../../docs/design/rollback.md#neighbours) can
confirm a write in place of the storage nodes.

| A cold leader | Result |
|---|---|
| Waits for its neighbours only briefly, as now | Confirmed writes are lost unnoticed, in 5 of the first 400 seeds of `make sim-proof`, such as 191 and 207. |
| Must hear all its neighbours but one, as in the patch | Eight of those seeds fail, such as 99, in which the shard never opens. And a root cannot start while another shard is down: `p1_h_a_last_member_that_has_every_write_serves_once_it_has_heard_the_storage_nodes` fails. |

That last is inherent. Those who confirm must overlap those who are heard. So if other shards alone may confirm, no shard can start without them, and an outage of one stops the others.
The gain would also last only for the 90 s of [a gateway's lease](island-with-the-root-serves-reads.md).

**Test.** [Its script](../../testing/known-bugs/promises/delete-needs-a-storage-node.py) is expected to fail.

**Topic:** In the catalog.
