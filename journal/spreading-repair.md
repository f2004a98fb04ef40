# A large disk is rebuilt by about as many disks as there are

A coded column is kept to about 128 GB, so a disk of 16 TB is in 125 coded groups. Each is rebuilt by another
disk, whether the first has died or has come back empty.

**Status:** in force. [Planning](../docs/benchmarks/disks.md#measured) has the present figures.

## The problem

A dead disk's 24 columns went to four machines, because ties went to the lowest id. An emptied disk rebuilt alone,
which would take 11 days. To restore 16 TB in three hours is to write 1.5 GB/s and read 8.9, in pieces of 200 KB, from disks
that do 120 operations a second. That takes most of a thousand disks.

## How many groups

For 4,000 disks of 16 TB, with the formulas of [the design](../docs/design/coding.md#durability) and 12 MB/s for each column:

| Groups of 6+3 for each disk | Hours | Any loss in a year | Any loss if 1% of the disks go at once |
|---|---|---|---|
| 24 | 15.4 | 4.7e-9 | 1.1% |
| 64 | 5.8 | 6.6e-10 | 2.9% |
| **125** | 3.0 | 1.7e-10 | 5.6% |
| 200 | 1.9 | 6.8e-11 | 8.9% |

The share of the data that is lost on average is the same in each row. Copies stay at 24, since 125 would take their last
column from 2.9% to 14%, and they are a small part of a spinning disk.

## Choosing members

New groups first took, among the lightest nodes in order of id, the one of 64 that shared least. That looked spread, and was not:

| Disks that take part in one rebuild, and the most columns on one | Of 1,008 | Of 4,008 |
|---|---|---|
| Equals in order of id | 346, 7 | 354, 8 |
| Equals shuffled for each group, and targets that are no sources | 967, 3 | 1,125, 1 |

## What held up one column

`python3 -m bench.disks rebuild`, on twelve throttled disks, once each. The scene changed between the rows, so
they do not give each change's own gain.

| | Scene | One column, MB/s | All eleven disks, MB/s |
|---|---|---|---|
| One holder describes each chunk, where all eight had read its record | Small objects on the same disks; a cache of 4 MiB | 2.7 | 6.2 |
| A piece gives up its place before its seal, records are read ahead, and two fetches run at once | Small objects elsewhere | 6.2 | 12.5 |
| Repair's seals are gathered | With downloads too, a cache of 64 MiB, and a fill of many uploads at once | 3.8 | 4.1 |
| The same | Half as much data, from eight uploads at once | 10.9 | 15.8 |
| A spinning disk keeps each cell in one place | As in the third row | 9.5 | 18.0 |

We first blamed the third row on the small cache, and a larger one changed nothing. A source's read took 30 ms in place of 9,
because the blocks of uploads that arrive together were mingled in the heap.

Three hours would take 11.9 MB/s for a column, so that aim is missed. Columns of 100 GB would meet it on idle disks, and
raise the 5.6% above to about 7%.

The scene flatters in one way: a disk's records are so few that they stay in its cache. A full disk would need one more seek
for each dozen pieces.

## Under the true load

**We published 3.2 hours for the farm's load, and that was wrong.** The rig divided a class's rate by eight streams, where it is for each of four connections. So
the rows for 6.4 and 1 MB/s had half of that, and nothing printed what the clients had moved. The rig now prints it, and fills its disks with paced uploads, whose cells lie apart.
At the true load that build implied about 9 hours, in a run whose output we did not keep.

Gateways then got streaks, and sources a read-ahead along the column. In a unit test, 16 pieces of one streak cost 4 seeks in place of 17. We have no
comparison of the two builds on the same rig, so no gain in hours is shown. At the farm's load the disks are 84% busy before repair begins.

These are all the runs of `45e89c68`, on six cores. Rates are in MB/s, and those of whole disks are for all twelve together.

| Written to each disk | One column | Dead | Emptied | p99 of small gets in ms: no fault, then the same three | Of small puts |
|---|---|---|---|---|---|
| 6.4, with `--segments 5000` | 9.7 | 6.2 | 5.4 | 7.6, 6.5, 10.3, 20.5 | 10.3, 10.6, 15.0, 29.3 |
| 6.4 | 4.5 | 5.2 | 5.2 | 5.4, 6.0, 6.5, 9.0 | 8.0, 9.1, 10.5, 14.2 |
| 6.4 | 4.3 | 5.4 | 4.8 | 2.9, 4.5, 5.8, 5.3 | 4.8, 6.8, 10.0, 8.0 |
| 3.2 | 15.0 | 11.8 | 9.9 | 5.0, 4.3, 6.7, 7.6 | 9.5, 7.5, 11.3, 12.2 |
| 1 | 19.2 | 21.4 | 18.1 | 4.4, 6.8, 3.9, 4.7 | 7.3, 14.0, 7.3, 8.1 |
| 1, without `--ssd` | 12.3 | 7.8 | 3.4 | 55, 47, 151, 285 | 237, 133, 434, 532 |

The first row had half the data, so caches served more reads and the disks were only 69% busy. The guide leaves it out.

The withdrawn figures, for one column and for each disk of a whole rebuild, were 11.0 and 1.1 to 1.2 at a true 3.2 MB/s. At 0.5 they were 16.2 and 1.9 to 2.1, or 9.7 and 0.9 to 1.0 with no solid-state disks.

**Topic:** Failure, repair and collection. An emptied disk would have taken eleven days.
