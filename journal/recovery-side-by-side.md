# `recover` works on all shards at once, but still in one process

It rebuilds shards from the archive side by side, and only once. It encodes the salvage and converts it on every core. Every record still passes through the machine that runs it, and through one file.

**Status:** in use. The aim, each shard on its own machine and an hour for ten billion records, is not met.

## The problem

Every record was decoded five times on one thread, which came to about a day for ten billion. And a cluster that had grown to more shards than partitions could not be recovered at all: its new ranges began at the same keys.
The same shards now keep their ranges.

## The options

| Option | |
|---|---|
| Each member salvages to its own disk, and loads from there | The only one that scales with the cluster. The salvage would no longer be one backup that an operator can keep, and an interrupted recovery would depend on every one of those disks. Not built. |
| Keep the stores, and change only their guards | Each object must get a new version, and its age a new clock. Not built. |
| **One file, encoded and converted on other threads** | Chosen. One thread still checks it, and deals out its rows. |
| The same, with the file checked and dealt in blocks on every core | Written, and it passed the eight tests of recovery that were run to their end. It has not been timed or tested further, and is not in use. |

## Figures

Two million records from `bench/fill`, in memory, with `recover` and all members on the same six cores, in an optimised build with assertions. These are single runs.

| Seconds | 1 shard, before | After | 8 shards, before | After |
|---|---|---|---|---|
| Salvage | 9.1 | 2.1 | 5.1 | 2.9 |
| Check of the file | 3.0 | 3.8 | 3.3 | 3.7 |
| Load | 23.6 | 20.2 | 14.5 | 7.9 |

One shard loads 100,000 records a second, which is 21 minutes for its 125 million. `recover` itself took 9 microseconds of CPU for each record, and the file 164 bytes. So ten billion are 25 hours of one core, and 1.6 TB that is written once
and read twice. The check alone, on its one thread, would take five hours. By extrapolation, the whole is about seven on 32 cores with a fast disk. Twenty million records, and the rebuild from the archive, have not been timed.

**Topic:** The catalog. Every record had passed through one thread.
