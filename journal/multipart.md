# A part is an ordinary write, and completing an upload moves no bytes

Each part of a multipart upload is an ordinary write, with its own idempotency key and stored
result. Completing the upload joins the parts' lists of chunks in one commit, and moves no bytes.
The S3 front therefore keeps no state.

**Status:** decided in the first version, and still in force. The catalog was then etcd, which is
where the limit on a transaction comes from. [Its rules now run in the
shard](rules-in-the-shard.md), and the records are the same. [Another entry](etags-at-the-commit.md)
says how the front keeps ETags.

## The problem

Every S3 client sends a large object as numbered parts, in parallel, and perhaps through different
fronts. The front is to keep no state, so the cluster has to hold the parts. And the five promises
must survive: one commit point, no partial object, no chunk collected from under a writer. Three
limits shaped the design. An upload may have 10,000 parts; a request has at most 8 KiB; and a
catalog transaction can check a few hundred keys, not 10,000.

Only the two tables below were measured. The other options were ruled out by argument, and never
built.

## A part is an ordinary write

A part is a `Put` whose body goes to a part's record and not to the object's. So it has an
idempotency key, a *receipt* that stores its result, and checkpoints, and
[collection](collection.md) can stop it from committing, and the client retries and resumes it with
the code that it already had. The receipt matters: without it, a delayed copy of part 1 could
replace the part 1 that was sent after it. The price is one more key for each part, for a day.

The other way was to make parts hidden objects, and the completion a copy. That needs no new
records, but it writes every byte twice, and a completion would take minutes.

## Completing 10,000 parts atomically

The completion reads the parts a page at a time, and must not commit if what it read has gone stale.

- *Check every part in the transaction:* that is too many keys.
- *Count every part in the upload's record:* that is right, but then all the parallel parts race for
  one key.
- *Freeze the upload first:* a completion that dies leaves it frozen, and someone has to decide that
  it is dead.
- **Count only replacements.** A new part cannot make anything that was read untrue. Only a part
  that is sent again can, so only that changes the upload's record, and the completion checks that
  one key. This is what we do.

S3 names each part by its ETag, which would take some 400 KB. Our request has a bitmap of the
numbers (1,251 bytes at most) and the size and CRC-64 of the whole. The gateway combines the parts'
checksums and compares. That proves the same thing, and it is the checksum that the object needs
anyway.

Combining was the one surprise. The CRC library does it with matrices:

| 10,000 parts of 8 MiB, test profile, busy machine | Time |
|---|---|
| `crc_fast::checksum_combine` | 2.8 s |
| Multiplying polynomials, in `BodySum::then` | 15 ms |

Three seconds on a gateway's thread would hold back every stream on it, so we keep our fifteen
lines, tested against the library.

## No bytes move

The parts' lists of chunks are joined end to end, and each 64 entries of a long list go into a chunk
of their own, a *manifest*. A block's checksum covers its offset, but each chunk already said which
offsets it was written with, and downloads already adjusted the checksums, so reading needed no
change. A part's last block is short, which chunks allow. One thing did have to change: a copy made
checkpoints only at whole blocks, so the copy of such an object would have made none, and a long one
would have been taken for abandoned.

## Collection

A chunk now moves from checkpoint to part to record to replaced version, and the keeper reads them
in that order. Ending an upload changes only its record, which then says which parts were used. The
keeper removes the parts later, and notes as garbage only the unused ones. Noting them all would be
safe, but each note would have the keeper read the whole new object's manifests.

An S3 upload is kept for 7 days after its last part. That is too long for a `cp` that was killed,
whose bytes used to be freed in five minutes, so an upload that stands in for a put expires as a
checkpoint does.

## `cp`

To its idempotency key, a completion is a put of the same bytes. So a file sent in parts can be
retried from a pipe, and the other way round. Whenever parts go wrong (the upload has expired, or
two processes share a key), `cp` falls back to a plain put, which already settles every such case.
Parts are whole chunks, so the object lies on disk as it did before.

This is a `cp` of 400 MiB, with 2 gateways and 3 storage nodes on one disk, at a load average of 170
on 32 cores.

| Method | Median of 5 | Range |
|---|---|---|
| One stream | 1.69 s | 1.32 to 1.80 |
| 32 MiB parts over 4 connections | 1.31 s | 1.18 to 1.62 |

The ranges overlap, and all three copies share a disk, so this shows little more than that parts
cost nothing. The gain should be on real links, where one TCP connection or one gateway is the
limit. That has not been measured, and nor has the size above which `cp` uses parts, 128 MiB.

**Topic:** Operations on objects and buckets. A transaction cannot check 10,000 parts.
