# The fault suite breaks real processes from outside

The fault suite breaks real processes from outside: with a FUSE filesystem that forgets whatever was
not synced, with firewall rules, and with a preloaded library that shifts the clock. So it needs
nothing of the code that it tests. Seven of the first ten bugs that it led to were in the etcd
member, which [has since been replaced](catalog-on-raft.md).

**Status:** decided in the first version, and still in force. [The
guide](../docs/testing/fault-suite.md) says how to run it, and [the simulator](cluster-simulator.md)
now covers what it cannot replay. [Changes to its tests](changing-fault-tests.md) have an entry of
their own.

## Faults from outside

Before it, a "power cut" in a cluster test was SIGKILL, which keeps the page cache. The storage
engine had a simulated disk of its own, but the catalog was etcd, in Go, and nothing had tested its
syncs. So every fault had to work on a process that knows nothing of it.

**The disk.** We weighed two designs, and built only the second.

| Property | ext4 on a loop device, shut down without a flush | Our own FUSE filesystem, in memory |
|---|---|---|
| Code | A few commands | About 800 lines |
| A missing sync of a folder | Hidden: any sync commits the whole journal | Seen |
| A missing sync after direct I/O | Mostly hidden | Seen |
| One failed sync, torn writes, a slow disk | Need device-mapper, which not every kernel has | A flag each |
| An old disk | Copy the image | Share the pages |

Ours keeps no promise that POSIX does not make. A sync covers only what was written before it began,
and a name is durable only when its folder is synced. That strictness found bugs 1 and 2, which ext4
would very probably have hidden, and which a user with another filesystem need not be spared.

**The network.** All nodes are at 127.0.0.1, so a packet does not say who sent it. Relays would have
meant changing every address in the cluster map, and cannot lose packets; a namespace for each node
would have meant giving up `cluster up`. Instead each node runs with its own Unix group id, which
nftables copies to the connections that it opens. A slow link is a real queue, in the kernel's
traffic control (HTB).

**The clock.** A preloaded library adds an offset from a mapped file. Go does not read the clock
through libc, so catalog members are not skewed.

**Cleaning up** is the kernel's job: mounts and rules live in namespaces that end with their last
process.

## Bugs

A catalog member is *refilled* when it is sent a copy of the leader's database, because it is far
behind or has lost its own.

**1. A refilled catalog member came back from a power cut empty, and served.** This was the worst.
After a power cut of every node, every call failed with "bucket not found", and the keeper, seeing
no cluster map, made a new one. In another run a member had 0 keys at log entry 21,867, where its
peers had 49,135, and it had been elected leader. A member far behind is sent the leader's database,
and etcd renames that over its own without syncing the folder. It then closes the old file, which
stamps it with the *new* place in the log. A power cut undoes the rename, and the old file claims to
be up to date. [The check that a starting member makes](replaced/etcd-rejoin.md) passes, since the log is
whole. So do the row checksums, since the old file is consistent in itself. We now sync between the
rename and the stamp (`swap.go`). It takes over 10,000 entries, then a lost disk, then a power cut,
so no short run could reach it; it has a test of its own now, which fails with "bucket not found"
without the fix. The suite also compares the members' revisions at the end, because clients see a
wrong follower only once it leads.

**2. A power cut of a young shard lost all three disks.** etcd syncs its first log file and its
database, but not their names. Wiping each member in turn and then cutting the power left three
members that each found an empty folder. Our first guess, from reading etcd, was the database's name
alone. The log said `disk=emptied`, which means no *log*, and we misread it and had to fix this
twice.

**3. A flipped bit crashed a catalog member at every start.** bbolt, which is etcd's database,
panics, or takes SIGBUS, on goroutines where nothing can recover. This ended two of the first four
runs. Go can write a crash to a file, and a member that finds one from before it last served now
treats its files as damaged. That file is removed when it is read, so that a crash which strikes all
three for some other reason costs a restart and not their data.

**4. A flipped bit gave wrong answers.** A damaged key hid a row after a restart, and a damaged
value made one member fail a comparison and so lack a saved write. [A reading of the
code](replaced/etcd-row-checksums.md) found this at the same time, and its fix, a running sum of the rows'
checksums, is the one that we kept. The other, comparing a digest with the other members at each
start, was built and passed the same kind of tests, but it needs a peer and makes three members read
everything. It was never on main. It would have caught bug 1, which a member's own sum cannot, so it
may yet be worth its cost.

**5 and 6,** from reading the code around those. A member could not start with one bad bit in the
file that identifies it, which is now kept twice. And after a failed sync and a restart it took
pages that were only in the cache for durable; it now drops the cache first. No run showed either.

**7. A flipped bit in a member's place in the log lost writes.** That number is no row, so the sum
did not cover it, and we first listed it as a limit. But a member whose place was 256 too high
skipped 255 of 305 saved writes, passed every check, and served. The place is now saved twice in
each commit (`place.go`), and a member whose copies differ is refilled.

**8. A keeper took a lost catalog for a new one** (`acc1d25`). In bug 1 it found the root shard
empty and made a new map, under which every object is "not found" and every chunk is garbage to be
deleted. Three members started with `--create` on the wrong folders would do the same. Now a storage
node records on its disk that it has served, and a first map needs every node's word that it has
not. Counting chunks would miss a cluster of empty objects, and a majority would not do, since
whatever emptied the catalog may have emptied those nodes too. The price is that a new cluster waits
for all its storage nodes.

**9. One full disk passed for a full cluster** (`94cc4eb`). A chunk failed with the error of its
last copy. If one node was away and another full for a second, that was `StorageFull`, which tells a
client not to retry. That error is now given only if too few of the group's nodes have room.

**10. A wrong clock cut the grace time short** (`f5cda6e`). A replaced version is kept for a *grace
time*. Its *garbage note*, the record of its chunks, carried a gateway's time, and the keeper
compared that with its own, so a download could end in "that version no longer exists" seconds after
an overwrite. The keeper now counts how long it has seen the note. A new leader counts afresh, which
only delays collection. Beyond 500,000 notes it goes by the wall clocks again, or it could not keep
up. ([That was later replaced](replaced/waits-survive-restarts.md).)

Gateways, storage nodes and keepers gave no wrong answer in any run.

### Not mended

- At a start, bbolt makes a map entry for each page that a page's header says it spans. By our
  reading, a flipped high bit there could use up a machine's memory before the crash that gets the
  member refilled. No run had shown it. [A later test did](replaced/etcd-flipped-bits.md).

## Mistakes in the suite itself

The suite never printed why calls had failed, because it read a map as a list. And its disks live on
its heap, which grew to 25 GiB in twenty minutes with about 4 GiB on them. We blamed the C library's
arenas, and moved to jemalloc. That gives memory back, but the peak was still 20 to 23 GiB, so it is
at most half of the answer.

## Figures

### On a busy machine

All figures are from debug builds. These are from 32 cores that other work kept at a load average of
100 to 400. The clusters ran side by side, each with 2 gateways, 4 storage nodes, 2 shards and 2
keepers, and about 480 calls a second.

| Build | Seeds | Faults at a time | Faults | Calls answered | Outcome |
|---|---|---|---|---|---|
| Before the fixes | 3, 5 to 7 | 2 or 3 | 201 | 410,181 of 410,182 | No violation |
| Before the fix of bug 1 | 11 to 14 | 1 | 339 | All 871,270 | Counts the rounds that passed. Seed 11 then met bug 1, and the rest were stopped |
| Before the fix of bug 1 | 21 | 3 | 44 | All 57,903 | Then met bug 1 |
| `c7b8667`, as it was before a rebase | 31 to 35 | 1 | 261 | 940,569 of 951,921 (98.8%) | No violation, and every read-back passed. **All five missed 99.9%** |
| The same | 21 | 3 | 66 | 169,006 of 172,564 | No violation |

Of the 11,352 calls that the five runs missed, 11,341 fell in their first three rounds, while the
load average was 300 to 400. In the one report that we opened, none had failed: they were puts still
queued in the generator when the round ended, in a part of the workload whose eight streams cannot
keep up once a put takes over half a second. We suspected a starved machine.

### On quiet ones

The same limits, timing and workloads, with a virtual machine of 8 cores and 32 GiB for each run.
The seeds that had failed come first.

| Build | Seeds | Faults at a time | Faults | Calls answered | Outcome |
|---|---|---|---|---|---|
| `e094ad2` | 31 to 35 | 1 | 2,005 | 3,813,863 of 3,813,876 | No violation. The worst run answered 99.9989% |
| The same | 21 | 3 | 349 | 465,701 of 465,705 | **Failed** in round 17, with no violation: a member was not back in two minutes |
| `6d2273d`, with bugs 8 to 10 mended | 11, 31, 34, 35 | 1 | 733 | All 1,405,351 | No violation |
| The same, with `--settle` | 32 | 1 | 106 | All 294,267 | No violation |
| The same | 21 | 3 | 405 | All 524,145 | No violation |

So the target, 500 faults on one build with no violation and 99.9% answered, **is shown,** on both
builds. Every run that passed ended by reading every object back, before and after a power cut of
every node.

**The 13 misses** of the first row were 10 from bug 9, and 3 from bug 10. Eleven are in the
histories that we kept, and two we put down to bug 9 from the gateways' logs.

**The failure of seed 21** was of our making: it shared its machine with a second run, and the two
suites' heaps filled its memory. For three minutes the kernel did little but reclaim pages, and the
other run, which had no faults at all, lost 17,986 calls.

**Were the busy machine's misses for lack of CPU?** Very probably. With no fault, and held to one
core of the busy machine, a round answered 95.5%, and 1,221 of its 1,274 misses were those same
queued puts. But 88 spinning processes on a quiet machine, at a load average over 100, cost no call
in two minutes, with faults or without. So the load average alone does not explain it, and the build
had changed too.

A later build of the first version, `73de7e9`, also grew and shrank the cluster during its runs.
None of them found a violation.

| Seed | Length and settings | Faults | Changes of size | Calls answered |
|---|---|---|---|---|
| 80101 | 36 minutes | 430 | 43 | All 1,026,601 |
| 80100 | 36 minutes, with `retry_window` at 2 minutes and no wrong clocks | 401 | 40 | All 1,024,891 |
| 9 | Until 61 faults | 61 | 6 | All 146,759 |

Seed 9 had answered only 99.77% of its calls on the busy machine. All 334 misses came in its first
round, at a load average of 150. The likely cause was [a gateway that was shut out of a popular
name](replaced/etcd-queued-writes.md#starvation-when-commits-are-slow), which was mended after `73de7e9`.

### Other figures

**Wiping in turn.** All four storage nodes and three members, under load, then a power cut: nothing
lost. This is in `make test`.

**A killed gateway.** A 3,000 MiB upload lost its gateway after 1,555 MiB. It sent 19 MiB again (the
limit is 128), and read back whole. One run.

**Space.** After `churn.toml`, 1,069 MiB were live, so by our target four nodes may hold 5,193 MiB.
They held 8,245 MiB as the load stopped, 4,310 about 15 s later, and 4,106 from 30 s on. That is
1.28 times three copies, without the further 256 MiB that the target allows each node. That was on
tmpfs, with a grace time of 5 s, and the machine was too busy to take more than a quarter of the
small puts.

**Growth in a long run.** Seed 31 ran for 31 minutes on `e094ad2`. These are medians over nodes and
five minutes, and for p99 over seconds.

| From minute | 5 | 15 | 25 |
|---|---|---|---|
| Memory of a gateway, a keeper, a storage node (MiB) | 14, 7, 49 | 15, 7, 48 | 16, 6, 42 |
| Memory of a catalog member (MiB) | 85 | 132 | 179 |
| Disk of a storage node, a catalog member (MiB) | 848, 52 | 825, 92 | 921, 138 |
| Descriptors of a storage node, a catalog member | 53, 46 | 51, 48 | 52, 48 |
| p99 of a head, a small put (ms) | 8, 24 | 7, 22 | 8, 26 |

Seventeen minutes with no faults, and so no restarts, looked the same. Only catalog members grow, by
about 5 MiB of memory a minute. That is the records that are kept for `retention`: with one minute
in place of a day (`f5cda6e`, on the busy machine), they stayed at 84 to 86 MiB from minute 6 to
minute 12. But it is no small cost. If it stays linear, a day of this light load takes about 7 GiB
in each member of two shards, and we have not run for a day. [docs/scale.md](runs/scale.md) says
how to size for it.

**Topic:** Testing and measuring. The worst bugs that it found were in the etcd member.
