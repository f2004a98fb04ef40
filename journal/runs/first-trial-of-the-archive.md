# The first trial of the archive by someone who did not write it

Writers put, overwrote and deleted names in a plain bucket with a feed and in one with locked versions, a fifth of the puts with their own keys. Then every
disk of the catalog was destroyed, and `recover` was run. A judge read every name and version back, listed both buckets, repeated up to 300 keys, and tried to remove a locked version.
The build was `c1bc1f40`. Each scene ran once, on overloaded cores, so no time here is a measurement.

## What broke

| Scene | What happened |
|---|---|
| Each storage disk in turn is put back from an old copy, with health between. | The status said that the archive was whole. The recovery lacked every write since the copies: 1,320 of its checks failed. Its plan did say that writes were lost. |
| One disk is put back and has healed. Another is then lost with the catalog. | The same, for the writes of the time when the third was down. |
| The archive's logs are removed from one stopped node at a time, with health between. | The status said that it was whole, and `recover` found no catalog at all. |
| Disks are full, a snapshot is larger than their free room, and one is replaced. | Nothing was lost. But each attempt left a draft, and those took the last free bytes until objects were deleted. |
| The new members' folders are lost while a recovery is interrupted. | The next run waits for ever, and names no node. |

The first three have one cause: the keeper trusted a node's part of the archive for as long as its shelf had the same id. Since `36d83d1a` each start of a witness
brings a snapshot, and all three pass. The last two were not run again.

## What held

- A keeper that dies at each of seven steps of a range's move, while a shard is added and while one is removed.
- Shards that are removed, added again and grown, and a second destruction a second after the first recovery.
- A shard of 300 MB under load, with a replaced disk and a move.
- Two keepers, members and storage nodes that are killed, paused or emptied at random, through many snapshots.
- A domain that is lost with the catalog, of three and of six.
- A flipped bit in one node's snapshot, half of one node's log, and every node's snapshot removed in turn.
- A root on old disks from before its second shard, and a cluster that had just been upgraded from `5bd4df9f`.
- A mirror whose destination is recovered. One whose source is recovered stops, as it promises, and an old cursor is refused.

Revocations were not tried here: only `puts_deletes_locks_receipts_and_revocations_outlast_every_disk_of_the_catalog` shows those.

## Relays

All of 1,200 asyncio tasks that each piped 4 MiB from a download into an upload were saved: with the download first, with the upload first, and with a gateway killed.
But beside one other upload that kept moving, none of 48 relays of 12 MiB on 16 slots was saved in a minute, where all were in 16 s without it.
[The decision](../bugs/relays-take-every-slot.md) had foreseen that. With the client of `d9dd4571`, all 48 were saved in 15 s.

**Topic:** Testing and measuring. An archive that nobody checks must distrust every disk that may be old.
