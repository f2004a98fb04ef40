# Collection keeps up with clients that saturate the cluster

The keeper removes a thousand garbage notes or receipts in one command that reads nothing, and has four such commands in flight for each range. A storage node
deletes the chunks of all the requests that are waiting together, so that they share their syncs.

This replaces the paced batches in [A catalog that stops growing](catalog-size.md).

## The problem

On `01ce931`, while clients saturated a cluster, the keeper freed half as many chunks as they replaced. Clients have thousands of writes in flight, and the keeper had one
commit for each range, followed by a read of every name in it.

## In the catalog

**No read.** The keeper read each name's record after removing its notes, in case a restore had brought one of those versions back meanwhile. A restore gives every range a
new epoch. So the command now names the epoch at which its notes were scanned, and the shard refuses it if that has passed.

**Fewer scans.** Notes are kept by name, so a pass reads those that are not yet due too. It used to rest for an eighth of `grace`, and so read each note nine times. The rest now
grows with the number that are waiting, up to the whole wait, at which each is read twice. The purge does the same. The price is that at the highest rates, garbage lasts up to twice `grace`.

| Not built | Why |
|---|---|
| A queue of notes in order of time | Notes must move with their names, and be found by version. A queue would be one more key to write and delete for each overwrite, to save one sequential read |
| Purging by a compaction filter | The keeper's pass keeps up, and needs nothing of the store |

## On the disks

COLLECT_FIGURES
