# A full disk starts from summaries of its segments, into a packed index

Each closed `.large` segment gets a summary: its chunks, packed as the index packs them, and its heap slots as runs.
Deletes are appended to the summary before they reach the segment's table. A start of 16 TB then reads 2.1 GB in place
of 22, and the index takes 28 bytes a piece in place of 49.

**Status:** in force. It changes the runs of [the index](chunk-index.md). [The chapter](../docs/design/storage.md) has
today's figures.

## The problem

A start read every record to learn which heap slots were live, and marked each slot under one mutex. That took 30 s for
3.1 TB, so about 150 s for 16, and a budget of nearly 8 GiB. Compaction found a segment's chunks by scanning the whole index.
A spinning disk reads 3 GB in 15 s, less 8 ms for each seek, so the bytes mattered as much as the CPU.

## The options

Only the last was built. The others' figures are arithmetic.

| | Read at a start | Against it |
|---|---|---|
| Read only the tables, and find the live slots later | 4.9 GB, and 17 more afterwards | 25 s on a spinning disk. No space comes back meanwhile. |
| Keep the index on the disk | Next to nothing | A seek for each lookup, where seeks are what is short. |
| Save the whole index now and then | 2.1 GB, in one file | Each save writes all of it, and a crash needs a log of the deletes since. |
| Summaries that a delete makes void | 2.1 to 22 GB | A few hundred random deletes void them all. |
| Summaries that take deletes | 2.1 GB | A second sync for each segment that a delete touches. |

Of a piece's 27 packed bytes, 16 are its id's random part and its checksum, which cannot shrink.

## What each change gained

These are for 77 million pieces, on six cores of a busy machine, with the records in memory.

| Change | Gain |
|---|---|
| A bitmap of slots for each segment, merged a word at a time, and a lock for each column | A start without summaries takes 7.6 s, where 150 had been extrapolated. |
| Packed runs | 2,050 MiB for the index, where 49 bytes each make 3,600. |
| Summaries | 2.1 s in place of 7.6, and 2.1 GB in place of 22.2. |
| Segments of 64 MiB, once a store has 128 GiB | Half the seeks, which by arithmetic is 2.8 s on a spinning disk. |
| Compaction looks up its victims' entries in the index | The longest step took 0.5 s, where 3.5 had been extrapolated. It scans the index only if a table is damaged. |

## What it costs

A start no longer checks the records of a summarised segment, so rot in one waits for a read or the scrubber, as rot in a
block always has. An old copy of a segment that is put back would have passed for the new one, so a summary records the
segment's size and time of modification. Each delete changes that time, which is why the summary's head is written once
more after the table.

The first figure for a spinning disk, 13.8 s, flattered us: every segment had its summary. After a crash the last one has
none, and its spare is 64 MiB of zeros that must be read too, since nothing marks the end of a table. The tool now leaves both,
and gives 15.2 s, which misses our aim of 15.

**Topic:** Storing bytes. A start had read every record, and a full disk was given up for dead first.
