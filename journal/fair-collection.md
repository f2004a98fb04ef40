# The keeper reads a name's records once in a pass, however much garbage it has

Before the keeper deletes the chunks of a failed or repeated upload, it must read all the records of
that name. It now does so once for each name in a pass, and not once for each upload. It takes at
most 16,384 of one name's chunks in a pass, and expiry rules take turns, a page of objects each.

**Status:** decided in the second version, and still in force.

**The problem.** A *note* says that some chunks are probably garbage, and a [*proof*](collection.md)
stops their uploads from committing and then reads everything of that name which could still refer
to them. Each replaced part of a multipart upload leaves a note, and each note had its own proof. So
10,000 parts that were sent twice meant 10,000 readings of 10,000 parts. No range began its next
pass until all had ended this one, so no tenant's space came back.

| Option | Rows of parts read, by calculation | The test, which waits until 10,050 chunks are collected |
|---|---|---|
| A proof for each note | 100,000,000 | Gave up after 120 s |
| A proof for each page of 256 notes | 400,000, and still quadratic | Not built |
| A note names its part, and the proof reads only that | 10,000 | Not built |
| **A proof for each name** | 10,000 | Passes, in under 24 s including the uploads |

A note that names its part would have fixed this case alone. A put that loses a race leaves a note
too, and its proof reads all the parts of that name. With one proof for each name, the work of a
pass grows only in proportion to the catalog, whatever clients do.

**Others of the kind.** To see whether the upload of a chunk that nothing named was alive, the
keeper scanned the name's checkpoints once for each chunk. It now does so once for each name. A
proof kept every part's layout in memory, and now keeps only those that can matter. And an expiry
rule ran to its end before the next began, while one that failed kept all later ones from running.

**What is left.** [The search for orphans](finding-orphans.md) proves them a placement group at a
time, so a name whose orphans lie in many groups is read once for each. The jobs that expire
checkpoints and multipart uploads scan the shards in order, so a shard that is down delays those
after it.

**Topic:** Failure, repair and collection. One upload whose parts were sent twice had stopped all collection.
