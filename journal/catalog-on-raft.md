# The catalog is our own Raft shard, and no longer etcd

A catalog shard is a Raft group inside the one `keelhaul` binary. Consensus is raft-rs, the log is
raft-engine and the keys are in RocksDB, all through their public interfaces. The code between them
is ours, and so is the job of testing it. [How the catalog works](../docs/design/catalog.md)
describes the result.

**Status:** decided in the second version, and still in force. It replaces etcd, and with it the
entries under [Replaced](INDEX.md#replaced) whose names begin with `etcd`.

## Why etcd was chosen

We did not want to write a database. Of the engines that we could build and run, etcd was the only
one with transactions over several keys, ordered scans, and a public record of outside testing:
Jepsen had found its key-value operations strictly serializable. A shard did 20,000 commits a second
when they were batched. We knew that it held only about five million objects, and that a member with
an old disk could undo writes. We expected to handle the first with many shards, and the second with
a small supervisor.

## Why it lost

**It could only compare and swap, so the catalog's rules ran in forty gateways, which raced.** The
first version was later run on 159 machines, in a different run from [the one on
137](separate-machines.md). There the commit took 28 ms of a small put's 46 ms, although a sync took
1.8 ms. A burst of 12 s on popular names stopped puts for 67 s after it had ended. [The rules now
run in the shard](rules-in-the-shard.md), and etcd has no place to run them.

**Five million objects is under an hour of the farm's new names.** A billion would have taken 200
shards and 1.5 TiB of memory. Each start rebuilt an index in memory, in 14 to 54 s.

**We had stopped running the etcd that others had tested.** To make it safe with an old disk, and
cheap enough, the member reached nine private fields by reflection. It replaced etcd's store, its
write path, its read path and its client protocol, and it parsed the pages of bbolt, etcd's
database, by hand. That was 4,373 lines of Go, and seven of the ten bugs in [the fault suite's
journal](fault-suite.md) were in them. We bore the risk of writing consensus code, without being
able to change its design.

## The options

These figures are from a prototype with no TLS, on three processes and one disk.

| Option | For | Against |
|---|---|---|
| **raft-rs** | No I/O and no clock, so it runs in a simulator as it is. 390 us of CPU for a commit, at 2,000 a second | No release since 2023, and an old `protobuf` |
| openraft | Active, with its own Jepsen suite | 670 to 770 us at the same rate. A member with an emptied disk panics its leader, unless an option is set that is not meant for production |
| etcd's Raft and Pebble, in Go | The best maintained pair | The rules would be written twice, and the second program would stay. Not built |
| **RocksDB** | Worst write 3.9 ms in 45 s of overwrites. Checkpoints, range deletes and files that can be ingested | Half an hour of CPU time to compile, so `scripts/build-rocksdb` does it once for all checkouts |
| fjall | Pure Rust, and compiles in 100 s | Worst write 515 ms. No checkpoints |
| **The log in raft-engine** | Writes each entry once, in recycled files | Made for many groups, and has [traps](shard-libraries.md) |
| The log in a second RocksDB | One library fewer | Writes each entry twice. Not built, so this choice is not measured |

Three smaller choices were made by argument, and only the chosen side was built.

- **A reader itself asks other members, its *witnesses*, to confirm that the leader still leads,**
  [as before](catalog-reads.md). If the leader asked for it, one question could serve many gateways,
  but a read would take two round trips. A reader that cannot reach a witness has the leader commit
  an empty entry, which needs no new code, so we have nothing like etcd's ReadIndex. A witness must
  be in the very same term as the leader, so reads no longer need the ids that told one process of a
  member from the next. Only [rejoining](rejoin-term.md) still uses those.
- **A member that is far behind fetches a copy of the store itself.** Raft's snapshot message
  carries no data and is repeated at each heartbeat, so the leader keeps no state about the
  transfer. The entries that the member will need afterwards stay in the log, since that is trimmed
  only as far as every member has it.
- **Members speak Keelhaul's own transport,** on one port. That removed a second connection pool and
  a second framing.

## What we now own

| etcd had tested this for us | What tests it now |
|---|---|
| The order of syncs and messages around Raft | [The simulator](shard-simulator.md), with unsynced writes lost, and power cuts on real machines |
| Snapshots, and trimming the log | The simulator, and tests of real members that crash in the middle of a copy |
| Recovery of the log and the store after a crash | Unit tests that flip and truncate their files, and the fault suite's disk, which forgets what was not synced |
| Linearizable reads | The simulator runs the client's own check of witnesses. The checker judges every history |
| Years of other people's production | Nothing. This is the cost of the decision |

We also own [the rule for a member that starts](rejoin-term.md), which etcd never had.

## What failed, and what we had wrong

The member compiled and passed its first load at once, and that meant little. These bugs were then
found in it within an hour:

- The benchmark checks its answers, and 2 gets in 10,000 failed. RocksDB's `MultiGet`, when told to
  read only from memory, returns an *empty value* for a key that is on the disk. No test with a
  small store could have seen it.
- The fault suite lost a member's whole log in a power cut, because raft-engine never syncs the name
  of its first file.
- A second reader found a read that was not linearizable, since a follower could apply an entry
  before its leader had, and two panics. [The simulator](shard-simulator.md) now reproduces each.
- A third found that entries which had been cleared came back after a restart, and [seven
  more](shard-libraries.md).

We expected the server to shrink, and it did not. Without their tests, the catalog and its member
were 12,158 lines (7,785 of Rust and 4,373 of Go), and became 12,485 of Rust. The mechanisms for
coping with the race went, but the log, the store, copying a store to a member and the commands'
encoding came in their place. What did shrink is what an operator and a reader must know: one
binary, one language, one transport and one engine.

## Results

[The benchmarks](runs/catalog.md) have every run. These are medians.

| Figure | etcd | Raft shards |
|---|---|---|
| p99 of a put to a popular name, at the farm's rate | 930 ms | 55 ms, the same as to a new name |
| Puts a second to one name | 6,200 | 29,000 |
| Puts a second to many names | 18,800 | 27,600 |
| Calls lost to a burst of 12 s | 79,000 | none |
| One shard's p99 at 10,000 overwrites a second | 645 ms | 5.7 ms |
| Objects in a shard, and a member's memory for them | 5 million in 4.5 GiB | 250 million in 1.1 GiB (and 23.3 GiB on disk) |
| A member's restart | 14 to 54 s | 0.6 s |

We guessed that the new catalog would also make the farm's small operations cheaper. It did not:
`farm-names` cost 714 us of CPU for an operation before and 718 us after, of which the catalog had
200 us both times. At that rate a member spends its time on being woken for small batches, whatever
it then does with them. For the same reason, puts to many names (the workload `many-names`) became
only 1.47 times as fast, where the aim was 1.5.

**Topic:** The catalog. Why etcd was chosen, why it lost, and what we now have to test ourselves.
