# A replaced version is collected with no fence

Before the keeper deletes an upload's chunks, it normally [writes a *fence*](collection.md), a
record that stops that upload from committing. An upload that has already committed a version cannot
commit again, so the chunks of a replaced version need no fence. They are collected in batches, and
leave no record behind.

**Status:** decided in the first version, and still in force. The batches that adapted their size
have been replaced by [larger ones, several at once](collection-keeps-up.md). The figures are from
etcd.

## The problem

Each overwrite leaves a *garbage note*, which lists the old version's chunks. Collection took a
commit and two reads for each note, and left a fence for a day, which [the catalog had no room
for](short-lived-receipts.md).

## Why no fence is needed

A retry of the upload that committed a version is stopped by that write's stored result. When that
result has been removed, the retry is refused as too old. So the keeper removed 64 notes or more in
one commit, and then read their names' records once, in case a restore had brought one of the
versions back. It worked on all ranges of keys side by side, and deleted chunks in rounds of 100 for
each placement group.

Repair had used the fence to recognise a chunk's only copy as garbage, and so not copy it. It now
asks about any lone copy whose upload is older than `grace` and has no checkpoint, and fences that
upload in the usual way. If a wrong clock makes that a live upload, the cost is a retry.

## The result

We collected a backlog of about 300,000 versions, on four shards and 16 quiet cores, with the disks
in memory. There was one run of each.

| Build | Versions a second | Catalog members' CPU for each | The keeper's CPU for each | Keys left for each |
|---|---|---|---|---|
| Before (3335ab0) | 24,000 | 125 us, and a fence to purge later | 39 us | 2, for a day |
| Now | 54,000 to 92,000 | 80 us | 12 us | 1, for 15 to 19 minutes |

## What we had wrong

We had earlier recorded 4,300 a second for the old code, which said more about that day's busy
machine than about the code. Long runs, on cores whose load average was 100 to 260, then showed two
more mistakes.

- **Batches of a fixed size fell behind.** With 64 notes to a commit, the keeper collected 300 to
  3,500 versions a second, against 2,000 to 4,500 overwrites. When a shard is slow, clients have
  many writes in flight, and the keeper had one. We had a batch grow with the time that the last one
  took (`pace.rs`), up to 1,024 notes.
- **Then collection stopped for five minutes,** with the keeper at 750 MiB. A commit whose answer is
  lost leaves a note too. To settle that note, the keeper read all of the name's replaced versions,
  which were tens of thousands for the most popular name, and the delay made more of them. That is
  our reading of the code and of those two figures; we did not catch it in a profile. Such a note
  now says which one version to look at. For other notes the keeper still reads them all, but once
  for a name, and keeps only those that matter.

**Topic:** Failure, repair and collection. Its upload has committed, and cannot do so again.
