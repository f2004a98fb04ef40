# An old shard passed for sound once its witnesses had restarted

**How it showed.** A shard's members were copied while no keeper ran, and 20 objects were saved. The
members were put back on the copies, and the gateways restarted. Objects were missing, and the status
was healthy. So it was if a keeper had run, but every node was killed within a minute of the copies.

**Cause.** [The marks](old-shard-goes-unnoticed.md) of confirmed writes were only in the gateways'
memory, and storage nodes save [watermarks](../replaced/watermarks.md) only once a minute.

**Fix.** A gateway takes each mark to storage nodes in up to three failure domains, and the write
waits until the first has synced it. Marks that come meanwhile share the next request, and gateways
share a sync. A node keeps the last mark of each of a shard's latest eight reigns, so an old copy
that goes on does not overwrite the evidence against it. The keeper gets the marks with each node's
status, and compares them with the shard's lineage, by the rule that the shard itself uses. So other
creations and pardoned losses raise no alarm. It reads the shard after it has taken the marks, and
as it reads any key, so a deposed leader raises none either.

It then has the shard record the loss, as a gateway's mark does, so that it refuses clients until the
operator acts. Watermarks stay, for the keeper's own writes.

**Test.** `p1_h_a_lost_write_is_noticed_after_every_node_has_been_killed` and
`p1_h_one_acceptance_voids_the_marks_on_storage_nodes` kill every node straight after a single write.
Without the fix each printed "gave up waiting until it is noticed". The script passed unchanged.

**Attempt to break it.** At first the keeper only reported, and the old copy went on serving. After
eight more leaders its marks had crowded out the evidence, and the alarm cleared itself. Hence the
shard now records it. Puts took at most 25 ms with a frozen disk or a paused node in any one domain.
No false alarm came from older storage programs, an old storage disk, a shard that was added again,
ten leaders, two overrides, an acceptance, or a power cut of all nodes.
With the mend, the alarm outlasted ten restarts of the shard. None came from 66 restarts of a sound one, or
from paused and cut-off members, under 3,243 puts. By reading, a storage node that makes up a mark can now stop a shard.
A second reader finds the known issue's new script as strict as the old, for what is left.

The final form then raised no false alarm with full disks, a read-only one, another cluster's disk or marks,
or an upgrade, one role at a time. Nor did it with `serve`, when stopped, killed, put back on a copy of its
folder, or run by the old program in between. Three restores of one backup, the folders from before them, and a
shard that was removed and added again between overrides raised none either, in a build that also had the
check for forgotten moves.

One loss can need two acceptances. A copy had lost an earlier `resume-collection`, and was accepted while the only
node with later marks was down. When that node returned, the shard stopped again. A second `resume-collection`
ended that, and every object saved since the first was still listed. If the copy had lost no acceptance, one was enough.
That [has been fixed](old-shard-serves-until-a-keeper-compares-it.md#a-pardon-that-was-lost) if the copy had lost one acceptance. If it had lost more
it is still open, and its test is expected to fail.

**Cost.** Each write waits for one more round trip and one more sync, and up to three storage nodes
sync. Small puts are [13 to 25% fewer](../cost-of-the-fixes.md#marks-on-storage-nodes). An old copy
that has confirmed writes must now always be followed by `resume-collection` if the latest folders
are put back, since those writes are lost. Old folders still open, and old programs ignore the new
files. Storage nodes, shards and the keeper must all be upgraded before marks are compared.

At first a write was confirmed without its mark if no storage node took that within a second.
[That has ended](old-shard-passes-if-no-storage-node-has-its-marks.md).

## What is left

One mark of any lost write is enough. A loss is still missed if there is none, no gateway that
confirmed one of the writes still runs, and no watermark shows it. There is none in these cases:

- Every disk that had the mark was lost too, or put on a copy as old. More copies of the mark would narrow that, but
  nothing closes it: if every disk is put back to one instant, the nodes start on exactly what a power cut at that
  instant would have left, and after a power cut they must become healthy.
- The old copy confirmed writes under eight leaders before a keeper looked, and all five of
  [the gateways' comparisons](old-shard-passes-if-no-storage-node-has-its-marks.md#marks-that-were-crowded-out) failed, as when a gateway dies at that moment.

The loss is also noticed late if the nodes that have the mark are all down. The cluster is unhealthy
meanwhile, but the old copy serves. That [the keeper collected by it](keeper-collects-by-an-old-shard.md), and that
[it served until a keeper ran](old-shard-serves-until-a-keeper-compares-it.md), have since been fixed.

This is [a known issue](../../README.md#known-issues). Its test is expected to fail:
`testing/known-bugs/promises/old-shard-passes-if-every-disk-is-as-old.py`.

**Topic:** In the catalog.
