# A root that `keelhaul-fill` had made did not serve

**Found by** the tool's own test, after [a root that is created twice](root-created-again-answers-as-empty.md) stopped getting witnesses. It is no bug of the servers.

**How it showed.** The filled root had a map and no witnesses, so keepers took it for one created twice. With a list of witnesses written into its history, it still served nobody.
The status said "shard 0 waits for the notes of storage nodes storage-0, storage-1, storage-2", though they ran.

**Cause.** Its first leader is cold, and counts a witness that has no note as silent, since that may be an emptied disk. Those nodes had never had a note.
A real shard takes a list only once its nodes have notes (`change_lists`), so only the tool could make that state. To serve in it would hide a rollback beside emptied disks.

**Fix.** The tool marks the root's rows as inherited, which they are: they come from a program that kept no notes. A keeper then checks the root as after an upgrade, and gives it a list.

**Test.** `every_shard_has_its_share_and_the_workload_finds_them`.

## Gateways serve a bucket that the root lacks

This lead was tried on `fff2ca70`, with two shards. A bucket was made and used, and the root was then put on copies from before that, or created again. The root served nobody.
But the gateway had the bucket cached, and confirmed the puts whose names were in the other shard, 2 of 8.

| Then | Those puts |
|---|---|
| The root's latest folders were put back, after either fault | Both could be read. |
| `keelhaul recover`, after the old copies | They were lost. Its plan said "3 objects are lost with their buckets", and the gateway then said "bucket not found". |

So the bucket is served as it is while the root is only down, and its objects go only if the operator gives up the root's writes, which [the runbook](../../docs/operate/recovery.md) says.
A gateway that reaches a stopped root could refuse them sooner, and one that is cut off could not. Nothing was changed.

**Topic:** In the catalog.
