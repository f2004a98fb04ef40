# The fault suite, and what it found

[docs/fault-suite.md](../docs/fault-suite.md) says what it does. This is why, and what came of it.

## Faults from outside

Until now a "power cut" in a cluster test was SIGKILL, which keeps the page cache. The storage engine had a simulated disk of its own,
but the catalog is etcd, in Go, and nothing had tested its syncs. So every fault had to work on a process that knows nothing of it.

**The disk.** We weighed two designs, and built only the second.

| | ext4 on a loop device, shut down without a flush | Our own FUSE filesystem, in memory |
|---|---|---|
| Code | A few commands | About 800 lines |
| A missing sync of a folder | Hidden: any sync commits the whole journal | Seen |
| A missing sync after direct I/O | Mostly hidden | Seen |
| One failed sync, torn writes, a slow disk | Need device-mapper, which not every kernel has | A flag each |
| An old disk | Copy the image | Share the pages |

Ours keeps no promise that POSIX does not make. A sync covers only what was written before it began, and a name is durable only
when its folder is synced. That strictness found bugs 1 and 2, which ext4 would very probably have hidden, and which a user
with another filesystem need not be spared.

**The network.** All nodes are at 127.0.0.1, so a packet does not say who sent it. Relays would have meant changing every address in
the cluster map, and cannot lose packets; a namespace for each node would have meant giving up `cluster up`. Instead each node runs
with its own group id, which nftables copies to the connections that it opens. A slow link is a real queue, in HTB.

**The clock.** A preloaded library adds an offset from a mapped file. Go does not read the clock through libc, so catalog members are not skewed.

**Cleaning up** is the kernel's job: mounts and rules live in namespaces that end with their last process.

## Bugs

**1. A refilled catalog member came back from a power cut empty, and served.** The worst. After a blackout every call failed with "bucket
not found", and the keeper, seeing no cluster map, made a new one. In another run a member had 0 keys at log entry 21,867, where its
peers had 49,135, and it had been elected leader. A member far behind is sent the leader's database, and etcd renames that over its
own without syncing the folder. It then closes the old file, which stamps it with the *new* place in the log. A power cut undoes the rename,
and the old file claims to be up to date. The rejoin rule passes, since the log is whole. So do the row checksums, since the file is
true to itself. We now sync between the rename and the stamp (`swap.go`). It takes over 10,000 entries, then a lost disk, then a power
cut, so no short run could reach it; it has a test of its own now, which fails with "bucket not found" without the fix. The suite also compares the members' revisions at the end, because
clients see a wrong follower only once it leads.

**2. A power cut of a young shard lost all three disks.** etcd syncs its first log file and its database, but not their names. Wiping
each member in turn and then cutting the power left three members that each found an empty folder. Our first guess, from reading
etcd, was the database's name alone. The log said `disk=emptied`, which means no *log*, and we misread it and had to fix this twice.

**3. A flipped bit crashed a catalog member at every start.** bbolt panics, or takes SIGBUS, on goroutines where nothing can recover.
This ended two of the first four runs. Go can write a crash to a file, and a member that finds
one from before it last served now treats its files as damaged. The note is used up when read, so that a crash which strikes all three for some
other reason costs a restart and not their data.

**4. A flipped bit gave wrong answers.** A damaged key hid a row after a restart, and a damaged value made one member fail a
comparison and so lack a saved write. The audit in [checker.md](checker.md) found this at the same time, and its fix, a running sum of the
rows, is the one that we kept. The other, comparing a digest with the other members at each start, was built and passed the same
kind of tests, but it needs a peer and makes three members read everything. It was never on main. It would have caught bug 1, which a
member's own sum cannot, so it may yet be worth its cost.

**5 and 6,** from reading the code around those. A member could not start with one bad bit in its label, which is now kept twice. And after a
failed sync and a restart it took pages that were only in the cache for durable; it now drops the cache first. No run showed either.

**7. A flipped bit in a member's place in the log lost writes.** That number is no row, so the sum did not cover it, and we first listed it
as a limit. But a member whose place was 256 too high skipped 255 of 305 saved writes, passed every check, and served. The place is
now saved twice in each commit (`place.go`), and a member whose copies differ is refilled.

Gateways, storage nodes and keepers gave no wrong answer in any run.

### Not mended

- A gateway whose clock is behind, or a keeper's that is ahead, shortens the grace time, since a garbage note carries the gateway's time.
  A stalled download then ends in "that version no longer exists". We saw it once, during a skew. It is an error and never a wrong answer.
- A keeper that finds the root shard empty makes a new map without asking why. Only a bug like the first can lead there.

## Mistakes in the suite itself

It first waited for `healthy` after every fault. That was slow (30 s after a failed sync, by design) and too kind, since no fault ever
met a repair in progress. Now only those that destroy data wait. It also failed a run if a node died as it was started; a member with
flipped bits may now do that, as it would under a service manager, but must still be serving in time.

## Figures

All are from debug builds, on 32 cores that other work kept at a load average of 100 to 400. The clusters ran side by side, each with
2 gateways, 4 storage nodes, 2 shards and 2 keepers, and about 480 calls a second.

| Build | Seeds | At a time | Faults | Calls answered | Outcome |
|---|---|---|---|---|---|
| Before the fixes | 3, 5 to 7 | 2 or 3 | 201 | 410,181 of 410,182 | No violation |
| Before the fix of bug 1 | 11 to 14 | 1 | 339 | All 871,270 | Counts the rounds that passed. Seed 11 then met bug 1, and the rest were stopped |
| Before the fix of bug 1 | 21 | 3 | 44 | All 57,903 | Then met bug 1 |
| `c7b8667`, as it was before a rebase | 31 to 35 | 1 | 261 | 940,569 of 951,921 (98.8%) | No violation, and every read-back passed. **All five missed 99.9%** |
| The same | 21 | 3 | 66 | 169,006 of 172,564 | No violation |

So the target, 500 faults on one build with no violation and 99.9% answered, **is not yet shown.** The fixed build has had 327.

Of the 11,352 calls that the five runs missed, 11,341 fell in their first three rounds, while the load average was 300 to 400. In the one report that we
opened, none had failed: they were puts still queued in the generator when the round ended, in a class whose eight streams cannot keep up once
a put takes over half a second. The later rounds, at a load average of 200 to 300, missed 11 of 523,577 through 156 faults. We take that for a starved
machine and not for the faults, but have not proved it. `make soak FAULTS=500` on a quiet one would.

**Wiping in turn.** All four storage nodes and three members, under load, then a power cut: nothing lost. This is in `make test`.

**A killed gateway.** A 3,000 MiB upload lost its gateway after 1,555 MiB. It sent 19 MiB again (the limit is 128), and read back whole. One run.

**Space.** After `churn.toml`, 1,069 MiB were live, so four nodes may hold 5,193 MiB. They held 8,245 as the load stopped, 4,310 about 15 s later,
and 4,106 from 30 s on: 1.28 times three copies, with no need of the 256 MiB a node. That was on tmpfs, with a grace time of 5 s, and the
machine was too busy to take more than a quarter of the small puts.

**Creep.** Over eleven minutes, gateways and keepers stayed at about 25 and 5 MiB each, storage nodes at 40 to 55, and file descriptors at about 700
in all. Catalog members grew from 18 to 90 MiB each. Receipts are kept for a day, so that is expected, but no run was long enough to see it level off.
