# The journal

Each entry records one decision: the problem, the options with their numbers, the choice, and the
guesses that were wrong. It opens with the decision, and then says when that was made and whether a
later one has replaced it. The rest describes the code as it was then. For how things work now, read
[the design chapters](../docs/README.md#design).

## Where to begin

Read [the architecture](../ARCHITECTURE.md) first. These ten entries then explain the most, and have
the most instructive mistakes.

1. [Why not HTTP/2 or QUIC]: why the project exists.
2. [Credit in blocks]: the idea that lets stalled and fast streams share a connection.
3. [Uploads as short requests]: how that idea reaches the disks.
4. [Erasure coding]: how slow uploads are coded with no second write.
5. [Collection]: how bytes are deleted safely while any process may be paused.
6. [Leaving etcd]: our largest reversal, and what it cost.
7. [Rejoining a shard]: what Raft needs when a disk may be old, with a proof and its limits.
8. [Pacing the CPU]: why fair queues alone did not protect a modest tenant.
9. [Testing beyond faults]: what three audits missed, and why.
10. [The simulator]: how a whole cluster's failure is replayed from a seed.

[Why not HTTP/2 or QUIC]: why-not-http2-or-quic.md
[Credit in blocks]: credit.md
[Uploads as short requests]: uploads-as-appends.md
[Erasure coding]: erasure-coding.md
[Collection]: collection.md
[Leaving etcd]: catalog-on-raft.md
[Rejoining a shard]: rejoin-term.md
[Pacing the CPU]: pacing-the-cpu.md
[Testing beyond faults]: testing-beyond-faults.md
[The simulator]: cluster-simulator.md

## Reading an entry

The [glossary](../docs/design/glossary.md) explains the system's terms. These are the journal's own:

| Term | Meaning |
|---|---|
| The first version | The work up to commit `01ce931`. Its catalog was etcd, and it stored three copies of everything. |
| The second version | The work since then, which is the present system. |
| The baseline | Commit `eff39bb`, early in the first version, before any work on speed. Other hashes mostly name the commits in which a losing option can be tried again. |
| The farm | The user that Keelhaul was designed for: 600 servers with 4 connections of 128 streams each, which move 15 GB/s through 40 gateways. |
| Small, bulk | An operation that moves 256 KiB or less, and any other. |
| `farm-mix` | A [workload](../bench/workloads): what one of the farm's gateways sees, which is thumbnails among thousands of slow or stopped streams. |
| `farm-peak` | Thumbnails on connections that also carry 1.3 GB/s of large transfers. |
| `farm-full`, `farm-names`, `farm-cluster` | All of the farm's streams, slowed down; all of its small operations; and the whole farm. |
| `bulk-get`, `bulk-put`, `small-get`, `small-put` | Objects of 4 MiB or of 4 KiB, *at full load*, which is as fast as the cluster can go. |
| `storm` | Every client loses every connection at once. |
| The control | The same workload with only its small operations. |
| Delivered | The share of a workload's offered load that was completed. |
| p50, p99 | The time within which half of the operations ended, and 99% of them. |
| s/GB, us | CPU seconds for each gigabyte that is moved, and microseconds. Several figures in one cell are separate runs, unless the table says otherwise. |
| A plain sync | A small write and sync on the same disk, made outside Keelhaul, which shows how much of a wait is the disk's. |
| A second reader | A reviewer within the project who had not written the code in question. |
| P3.c, T-21, O-14 | A case of [the guarantees](../docs/spec/guarantees.md), and requirements of [the transport](../docs/spec/protocol.md) and of [the requests](../docs/spec/requests.md). |

In a table of options, the one in bold was chosen. Many figures were taken on shared machines, and
those entries give the load average. Where it is above the number of cores, trust the counts more
than the times.

## Finding and adding an entry

[The index](INDEX.md) lists every entry. Decisions are in this folder, and those that are no longer in
force are in `replaced/`. Each file of `bugs/` says how one bug showed, what caused it, how it was fixed,
which test guards it, and what the fix cost. `runs/` has the benchmarks and audits of earlier builds.

An entry begins with its title, and may end with a line such as `**Topic:** Storing bytes. Why, in a
sentence.` `make format` makes the index from those two lines, so nobody edits it.
