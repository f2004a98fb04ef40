# A name's first folders choose its shard

A new bucket places each name by its *stem*, its first two folders or as many as `mb --together` says. A list within a stem needs one
shard. A stem lies in four *lanes*, so it can be split among four shards even if its names count upwards.

**Status:** in force. [The design](../docs/design/placement.md#records) describes it.

## The problem

Names were hashed into 16 partitions, or as many as the cluster had shards at its birth.

- Every list read every partition. Ten names cost 1.2, 2.5, 5.5 and 19 ms of CPU at 1, 4, 16 and 64 shards, and with one shard down nothing could be listed.
- Later splits went by name. With names that count upwards, a cluster that had grown from 16 shards to 32 wrote to only 16.

## The options

| Placement | For | Against |
|---|---|---|
| A hash of the parent folder | One shard lists any folder | It needs records of folders, so a first put and a last delete span two shards. A recursive list is a walk. |
| Ordered ranges that split by themselves | Any prefix is cheap, with no setting | Ascending names all go to one shard. It needs merges, which touch feeds, clocks, indexes and salvage. Every stored key moves. |
| A hash of the stem picks one partition | A trial of 63 lines listed 26 times faster at 64 shards | A busy stem of ascending names has one shard for good. That is no safe default. |
| The same over all 256 partitions | New buckets could use added shards | An older cluster's last range owns partitions 16 to 255, so it would take 94% of every new bucket until those were dealt out. |
| **Lanes inside the partitions that there are** | Every range that exists gets its share at once, and splits by size fall between lanes by themselves | A list above the stems seeks in 256 runs, where it had 16. |

A stem could have sixteen lanes, and so sixteen shards. But at 64 shards, each of which has four lanes, it would then need four for every list.

The depth is four bits of the bucket's id, and the lane takes four more in a position. So no stored key changes, and the rules, moves, collection, backups
and recovery needed no change. The price is that a bucket which is made again, and so [keeps its id](bucket-ids.md), keeps its depth.

With 256 runs, a request for each was out of the question. So a shard now merges a range's runs itself, and leaps over folders. That helps older buckets too.
It opens an iterator for each run. One iterator for all would be cheaper, but a seek in an empty run would wade through the next bucket's deleted keys.

## Figures

These are single runs of a build with assertions, on a machine whose load average was 60 to 150. `bench/fill/growth.py layouts` wrote 4,000 names of
each layout to 16 shards. The first figure is the busiest shard's share of the newest thousand, before any split. A star means that the layout's smallest folder is within a stem.

| Layout | Before stems | D = 0 | 1 | 2 | 3 |
|---|---|---|---|---|---|
| Flat | 0.07 | 0.07 | 0.07 | 0.07 | 0.07 |
| title/rendition/n | 0.08 | 0.08 | 0.16 * | 0.10 * | 0.08 |
| jobs/ascending/n | 0.08 | 0.08 | 1.0 * | 0.09 * | 0.08 |
| year/month/day/minute/n | 0.08 | 0.08 | 1.0 * | 1.0 * | 1.0 * |
| One prefix of four folders | 0.08 | 0.08 | 1.0 * | 1.0 * | 1.0 * |

**The default is 2,** the only depth at which both titles and jobs spread their writes and list from one shard. Dates and one deep prefix are one stem at any such depth. They begin
on one shard, which takes 20,000 writes a second, and can be split among four. D = 0 would spare them that, and no list would ever need fewer than all shards.

What it costs, in milliseconds of the catalog's CPU with one shard, before stems and with D = 2:

| Layout | A list of ten names | The top level, by folders | All 4,000 names |
|---|---|---|---|
| Flat | 1.2; 1.7 | 10.9; 16.0 | 12.0; 14.5 |
| title/rendition/n | 1.5; 1.3 | 46.9; 7.4 | 14.1; 16.2 |
| jobs/ascending/n | 2.3; 0.3 | 4.1; 2.6 | 10.6; 16.9 |
| Dates | 2.1; too little to see | 4.5; 1.6 | 11.8; 13.1 |
| One deep prefix | 2.2; 1.3 | 5.6; 3.1 | 12.0; 12.8 |

With 16 shards a list of everything took 52 to 99 ms, where it had taken 29 to 58. The short lists there were lost in what 48 idle members use.

After growing from 4 shards to 32, and from 16 to 32, the busiest took 1.2 times the mean of new writes. Before, half of them took none.

Objects that are only one folder deep have no stem at the default, since a list of that folder must also find the stems beneath it. Such a bucket needs `--together 1`.

To give those a stem was weighed. The list would then need a record that says whether the folder has subfolders, and a first put beneath it would need that record's shard too.
And one large folder, such as `images/`, would be confined to four shards. On a release build such a list takes 2.2 ms of CPU with 4 shards and 18 to 25 with 64, where a stem's takes 0.7 with either.

**Topic:** The catalog. A folder is listed by one shard, and a busy one can still be split.
