# Benchmarks of the catalog

These compare the Raft shards (`c99c990`) with the first version's etcd shards (`01ce931`), before any work on the path of a small operation. The two builds ran in turn, three times each,
on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk. A cell lists every run. TLS and syncs were on, and no answer was wrong.

## From 40 gateways

`python3 -m bench.compare names` runs 40 gateways of 256 MiB, 6 storage nodes and 4 shards of three members on 24 cores, and the clients on the other 8. Runs are cut to between 8 and 40 s.
Most of them keep the servers' cores full, and the cluster's own threads took the load average to between 33 and 71. So the waits include waiting for a core.

| | | Before | After | Target | |
|---|---|---|---|---|---|
| `farm-names` | p99 of a put to a popular name, ms | 930, 1,020, 815 | 53, 58, 55 | a quarter | met: 0.06 |
| | p99 of a put to a new name, ms | 281, 299, 255 | 53, 58, 53 | the former within 1.5 times this | met: 1.0 |
| | p99 of a get, ms | 88, 95, 82 | 39, 43, 40 | | |
| | a plain sync's p99, ms | 3.0, 4.1, 4.3 | 4.1, 4.4, 4.7 | | |
| | all servers' CPU, us an operation | 713, 714, 714 | 715, 718, 718 | | |
| `one-name` | puts a second | 6,166, 5,591, 6,434 | 28,501, 29,036, 30,403 | 90% of `many-names` | met: 100 to 105% |
| `many-names` | puts a second | 19,141, 17,619, 18,828 | 27,079, 27,646, 30,460 | 1.5 times | **missed:** 1.41, 1.57 and 1.62 by round, and 1.47 by medians |
| `hot-burst` | calls failed or unfinished | 77,980, 80,672, 78,704 | 0, 0, 0 | none | met |
| | put p99 before the burst, ms | 35, 33, 37 | 7.2, 6.4, 7.1 | | |
| | put p99 3 s after it, ms | no recovery | 6.0, 7.1, 6.8 | within 1.5 times | met |
| | a plain sync's p99, ms | 4.0, 3.8, 3.6 | 3.8, 4.4, 4.3 | | |
| Collection | overwrites a second, flat out | 14,419, 15,117, 15,120 | 26,609, 26,566, 27,334 | | |
| | versions collected for each | 0.90, 0.94, 0.85 | 0.99, 1.02, 0.95 | keeps up | met, within what 40 s can show |

In `many-names` the catalog's CPU for a put fell from about 350 to 190 us. The gateways and storage nodes now take three quarters of it.

## One shard alone

`cargo bench -p keelhaul --bench shard` drives three members from 40 clients. The earlier build's own benchmark of the catalog was given the same load.

| With 200,000 objects | Before | After | Target | |
|---|---|---|---|---|
| Overwrites a second, flat out | 7,982, 13,166, 12,237 | 45,294, 41,560, 37,491 | | |
| p99 at 10,000 a second, ms | 5,340, 645, 540 | 6.6, 4.5, 5.7 | a tenth | met |
| A plain sync's p99, ms | not taken | 1.1, 0.9, 1.2 | | |

The rest were run once.

**20,000 overwrites a second for ten minutes,** on 20 million objects, all succeeded, with a p50 of 7.1 ms and a p99 of 48 (a plain sync's was 6.4). Collection kept up: with a grace of 60 s, the oldest
version waited 85 s. At the end at most 530 MiB waited for compaction, and no member had used more than 910 MiB.

**250 million objects** take 23.3 GiB of disk in each member, and no member used more than 1,146 MiB of memory. The store was filled directly. The page cache was emptied before each of these runs of 5 s,
and a read of the disk had a p99 of 0.16 to 0.24 ms. The target is 1.5 times the empty shard's figure, plus two such reads.

| p99 in ms | 20,000 objects | 250 million | Target | |
|---|---|---|---|---|
| Get | 0.94 | 2.30 | 1.73 | **missed** |
| Overwrite (a plain sync: 0.8) | 2.71 | 3.37 | 4.42 | met |
| List | 2.59 | 6.81 | 4.37 | **missed** |

A cold get may read index and filter blocks as well as its data, and a list seeks in each of 16 partitions. Those seeks [have since been made to overlap](../catalog-round-trips.md),
which shortened a cold list on a smaller shard. This table was not taken again.

| Under 5,000 overwrites a second | 5 million objects | 250 million | Target | |
|---|---|---|---|---|
| A killed member has caught up again | 0.29 s | 0.59 s | 2 s | met |
| The longest wait when the leader is paused | 0.73 s | | 1 s | met |
| An empty member has caught up | 1.14, 0.99, 1.01 s | 115 s | | |
| A plain copy of its files | 0.53, 0.41, 0.36 s | 79 s | half of the above, or more | met when large; **missed** when small |

The last two rows were taken again a little later, at `831d839` and `f79019a`. During the large refill no call failed, and the p99 was 41 ms (a plain sync's: 23). In an earlier try it took 48 s, and the copy 159.
That copy was made under the load, on the members' own disk, and synced only at its end; 18,744 calls timed out during the two.
