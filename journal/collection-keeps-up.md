# Garbage is removed in large commands, several at once

The keeper removes a thousand garbage notes or receipts in one command that reads nothing, and has
four such commands in flight for each range. A storage node deletes the chunks of all the requests
that are waiting together, so that they share their syncs.

**Status:** decided in the second version, and still in force. It replaces [the batches that adapted
their size](collecting-old-versions.md).

A *garbage note* lists the chunks of a replaced version, which is kept for the time `grace`. A
*receipt* is the stored result of a write, and removing old ones is called the *purge*.

## The problem

On `01ce931`, while clients saturated a cluster, the keeper freed half as many chunks as they
replaced. Clients have thousands of writes in flight, and the keeper had one commit for each range,
followed by a read of every name in it.

## In the catalog

**No read.** The keeper read each name's record after removing its notes, in case a restore had
brought one of those versions back meanwhile. But a restore gives every range of keys a new *epoch*,
the number that each request to it must name. So the command now names the epoch at which its notes
were scanned, and the shard refuses it if that has passed.

**Fewer scans.** Notes are sorted by name, so a pass over them also reads those that are not yet
due. The keeper used to pause between passes for an eighth of `grace`, and so read each note nine
times. The pause now grows with the number of notes that are waiting, up to the whole of `grace`, at
which each is read twice. The purge does the same. The price is that at the highest rates, garbage
lasts up to twice `grace`.

| Not built | Why |
|---|---|
| A queue of notes in order of time | Notes must move with their names, and be found by version. A queue would be one more key to write and delete for each overwrite, to save one sequential read |
| Purging by a filter in RocksDB's compactions | The keeper's own pass keeps up, and needs nothing of the store |

## On the disks

We thought that the catalog was the whole problem. With the changes above, collection kept up when
the disks were in memory, and still fell behind on a real one. A storage node deleted one request's
chunks at a time, and synced every file of records, or *segment*, that had one of them. A request
holds a few chunks of one group, scattered over all the segments, so there was a sync for every few
chunks.

Now a node takes all the requests that are waiting into one deletion, and the keeper has 256
requests in flight in place of 32, in rounds that are ten times as large.

One shard, four gateways and six storage nodes shared one disk. 1,536 streams overwrote 50,000
objects of 100 bytes as fast as they could for a minute, with `grace` at 8 s and `retry_window` at
15 s. Each row is one run, on a machine of 32 cores that was also doing other work, so compare the
last column and not the rates.

| A storage node deletes | Load average | Overwrites a second | Versions waiting, from the 25th second to the end |
|---|---|---|---|
| One request at a time | 49 to 61 | 36,000 | Rose steadily from 540,000 to 1,430,000 |
| **Requests together** | 30 to 37 | 31,000 | Stayed between 400,000 and 640,000 |

The purge kept up in both, as far as its two or three passes show. We have not run this for longer,
with the default times, or with large objects, whose deletion also reads each chunk's record.

**Topic:** Failure, repair and collection. Clients had made garbage twice as fast as the keeper freed it.
