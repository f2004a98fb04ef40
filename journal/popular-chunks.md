# A gateway reads a popular chunk once, in memory that it only borrows

A gateway shares the reads that are in flight, and keeps blocks that are asked for again. The memory still counts as free, and
whoever takes it makes the cache drop blocks in the same call. A hit costs the servers under half of what a miss does.

**Status:** in force. [The design](../docs/design/cache.md) says how it works.

## The problem

Each process that a byte crosses costs about a second a GB, and no buffer size moved that. Bulk gets only tied SeaweedFS's. Yet much
of what the farm reads is the same master or the same new segment.

## The figures

Gets of 4 MiB, with six cores for the servers and four for the client, in three alternating rounds. The EPYC's host was busy with
others, so trust no difference under 15%. `python3 -m bench.compare reading` has such rows.

| | MB/s | Servers' s/GB |
|---|---|---|
| 400 MiB of objects, no cache | 1,765, 2,174, 2,303 | 2.57 |
| The same, **with the cache** | 3,404, 3,393, 3,228 | **1.16** |
| The same, SeaweedFS | 2,196, 1,867, 2,064 | 2.65 |
| Eight gateways, 12 GiB, Zipf 1.0, no cache | 1,849, 1,872, 1,867 | 3.24, 3.20, 3.21 |
| The same, with 128 MiB each: **41, 39 and 39% hits** | 2,560, 2,203, 2,454 | 2.34, 2.72, 2.44 |
| 800 MiB read evenly, no cache | 1,817, 904, 1,437 | 3.31 |
| The same, with 16 MiB: nearly all misses | 1,389, 1,518, 1,159 | 3.56 |

For each core, hits give 2.3 times what SeaweedFS does. The target was 2.5. The 32 most popular objects, which are all that one
of the eight caches could hold, have 47% of the reads. The last two rows are within the noise: settings that should
not matter gave 3.15 to 3.50 in the same rounds.

In `farm-peak`, which overloads six cores, the small get's p99 was 19, 23 and 197 ms with no cache, and 10, 28 and 172 with it. That shows
no harm, and could not show a small one.

The price is resident memory. Under `farm-mix` a gateway of 1 GiB had about 60 MiB, and now has 300 to 380. A parked
download still costs under 4 KiB.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| Whose memory? | A loan, which no share or ceiling sees. | A charge that a task drops under pressure. Shares go by what is free, so a full cache would have made every window smaller before anybody was refused. |
| Who pays for a hit's page? | The stream, as for a miss. | The cache. A client that stopped reading its socket could then pin blocks that had to be given back. |
| Who makes a shared read? | The first reader, in its own pages. Waiters give it half a second. | A task of its own, which would need memory that is no tenant's, and would cost every miss a wake-up. |
| How much is read? | What the reader asked for. | Whole cells, as a prototype did. A stream with one page would have read sixteen. |
| What gets in? | What is read twice, and more often than what it would push out. | Everything. A scan would fill the memory, and every miss would land in a cold page. |

The counts are our own, around the `lru` crate. They go by passes over a span, since a slow reader takes one in many reads.

## What went wrong

- A span whose count had reached the top could push out any other. In a test that loops over twice what fits, all counts
  reached the top, and the 33rd pass had no hit at all. A period is now too short for that.
- A cache hides a loss from a test that reads an object, breaks a disk, and reads again. So test clusters keep nothing unless they ask,
  and half of the simulator's histories keep nothing.

**Topic:** Speed. A hit costs the servers under half as much as a miss.
