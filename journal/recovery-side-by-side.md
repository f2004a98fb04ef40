# A large salvage stays on its members, which load their shards side by side

Members set their stores aside with hard links, check them, and load them into the new shards as table files. No record passes through `recover`.
A catalog of under 1 GiB still goes through one file, which is also a backup.

**Status:** in use. A shard that no member has whole is still rebuilt and loaded by the machine that runs `recover`. [The design](../docs/design/rollback.md#loading-side-by-side) describes it.

## The problem

At first every record was decoded five times on one thread, which came to about a day for ten billion. Encoding and converting on every core brought that to about seven hours, of
which five were one thread's check of the file. The aim was under one.

## The options

| Option | |
|---|---|
| One file, encoded and converted on other threads | The first answer, and still used for small catalogs and for backups. It takes 7 to 9 microseconds of CPU and 164 bytes for each record, on one machine. |
| The same, with the file checked and dealt in blocks on every core | Written, and never timed. It is in `patches/keeper-audit-row-and-salvage.patch`. Ten billion are still 25 hours of CPU and 1.6 TB on one machine. |
| Keep the stores, and change only their guards | It would take no time at all. But each object must get a new version, and its age a new clock, so every read would convert for ever. Not built. |
| Each member writes a salvage file to its own disk | It needs that room, and a second copy costs a second pass. Not built. |
| Members convert, and `recover` passes their batches on | No member needs a new right, but every byte crosses one machine twice. Not built. |
| **A checkpoint of the store, loaded by its member** | Chosen. It takes no room and no time, so every member that has the same keys keeps one. |

The objection to leaving records on members had been that an interrupted recovery would depend on every one of those disks. With a checkpoint on each member it depends on one of three or five for each shard.
What is lost is a salvage that can be carried away. So a small catalog, for which the file is quick, keeps it.

A member could not write to another shard, and the new ranges need not be the old ones. It now may, but only with a command that compares a guard which exists only during a load.

The check reads every record once more, which is over a third of the time. It could go if the map's missing groups were added after the load. But then a damaged store would be found only
after the members had been created anew, when no other copy can be chosen.

## Figures

[The sizing guide](../docs/scale.md#recovery) has them.

## What was wrong at first

- The members that stay were taken from the roster. On one machine that is made again only after the salvage, so records were left with a shard that the operator had just removed. The first test found it.
- `recover` waited for ever for members that had lost their folders. It could not tell them from those that an operator has yet to start. It now waits without limit only until they have all run once.
- A repeat then refused to load, since the root's mark had gone with its folders and other shards had guards. A guard that has never served now counts as empty.

**Topic:** The catalog. Every record had passed through one machine.
