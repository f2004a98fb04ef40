# A key range moves as files and a log of changes

The source shard exports a range as table files, which the destination ingests. Meanwhile the source
logs each change to the range, with its value, and the destination replays that log in order. The
old copy is removed by one command that deletes spans of keys.

**Status:** decided in the second version, and still in force. It replaces the copy, the log and the
removal of the old copy in [the first way of moving a range](range-moves.md). The steps of that
entry, and its rule that no process holds a lock on a move, still stand.

## The problem

A move copied 512 rows in each commit, about 10,000 objects a second, and removed them from the
source in the same way. Half of a shard of 250 million objects would have taken three and a half
hours. Finding where to split a range read every name in it.

In one trial of the new way, half of a million objects moved in about a second while 2,000 a second
were overwritten, and writes waited for under 10 ms. The machine was busy (a load average of 60 on
32 cores), so that shows only the order of magnitude. No range of a hundred million objects has been
moved.

## The log holds values, in order

The old log named the keys that a commit had changed, under a random key, because the gateways that
wrote it shared no counter. The process that moved the range read a page of it, read those keys,
wrote them to the destination, and deleted the page. Now that commands run one after another, the
entries are numbered.

| Property | The old log: keys, in no order | **The new log: values, in order** |
|---|---|---|
| Round trips for a page | 4 | 2 |
| A page's bytes | Not bounded | Bounded by the shard |
| Scans pass over deleted entries | Yes, which is slow in an LSM tree | No: nothing is deleted until the move ends |
| The source may give the range up if | its log was seen empty during this very *freeze*, the pause of the range's writes | the destination has as many entries as the log has |
| The source writes, during the move | each key twice | each key and each value twice |

Only the second was built on the new shards. The fourth row matters most. The source checks the
length of the log in the command that releases the range, so the freeze is no longer needed for
safety. It only lets the destination catch up. Each move has a log of its own, so one that was
called off cannot be mistaken for a later one.

## Where to split

Names are hashed to partitions, so a range of several partitions is split between two of them, with
no read at all. A range within one partition needs its median.

| Option | Verdict |
|---|---|
| Read every name, and keep a sample | Exact, but it reads 250 million rows |
| Ask the store for the sizes of its files | Cheap, but it needs another request to the shard, and the files hold other records too |
| Split where the names first differ | One bucket or one job may hold nearly all of them |
| **Follow 64 paths down the tree of prefixes, and weigh each by the branches that it passed over** | The reads do not grow with the range |

The last is Knuth's estimate of the size of a search tree. It is exact for a small range. It can be
far off if one of many sibling prefixes holds most of the names and is not among those followed.
That costs an uneven split, and no more.

**Topic:** The catalog. Copying row by row would have taken hours.
