# The catalog and its receipts

Each write stores its result, called a *receipt*, in the same commit as its object, and every retry is given that result. A fresh
upload's receipt is inside the object's own record, so it writes one key. What a write does is decided by *rules*, which are pure
functions of the keys that they read.

**Partly replaced:** this entry is from when gateways ran the rules, and committed to etcd by compare-and-swap. The rules now
[run in the shard](rules-in-the-shard.md), and waits are [counted by its clock](logical-clock.md). The records stand, apart from
offers, and [The catalog](../docs/design/catalog.md#what-it-holds) describes them.

## The problem

A write must take effect at most once and give every retry the same answer. The gateway that drives it may be paused at any
instruction, for any time. Meanwhile a collector deletes chunks, old receipts are forgotten, buckets are deleted and key ranges move.
And it must be cheap: a 4 KiB put has about 500 us of CPU for the whole cluster, and a get 120, while one lone etcd request costs
3,000 us for a write and 900 for a read.

## One idea: a decision is a pure function of the keys it consulted

The *engine*, which was etcd or else a store embedded in the single-process server, can read some keys, and write some keys if others
still have given values. A rule runs against a `View`, which notes each key that the rule asks for. Those keys become the transaction's
checks. Nobody lists checks by hand, so nobody can forget one, and a paused gateway's transaction is either still right or rejected.
Three things came out of this that I had not planned:

- **A commit with no read.** A key that was never read is guessed to be absent, and the guess is checked like any other value. A fresh
  upload is the ordinary rule run on an empty view: one transaction, seven checks, one key written.
- **No lists of keys to read.** Running a rule on an empty view tells us what to read for it.
- **Several writes in one transaction.** Run their rules on one view, one after another. That is the cure for hot names, below.

Checks compare values, not revisions. That sends an overwritten record twice, but nothing of etcd shows, and a value that changes and
changes back does no harm, because the decision depended on nothing else.

## The records

To *purge* is to remove old receipts, tombstones and fences. Each range of keys has a *guard*, a record that every commit checks. It
then held a *horizon*, the time before which idempotency keys and uploads were refused, and a *floor*, the highest version among purged
tombstones.

| Record | Why it is there | Removed |
|---|---|---|
| object, with its receipt inside | a fresh upload writes one key: 116 bytes and the name, for one chunk | when replaced or deleted |
| receipt on its own | replaced objects, deletes, failed conditions, deletes of nothing | purge, raising the horizon |
| tombstone | versions never repeat | the next put; or purge, raising the floor |
| checkpoint | a long upload goes on elsewhere | its commit, or expiry |
| fence | that upload may never name a chunk again | purge, raising the horizon |
| garbage note | candidates; for a replaced version, also what a pinned read uses | collection |
| offer | [a hot name](hot-names.md): writes that any gateway may commit | by the one that does |
| closure | a bucket is being deleted, or is gone | when the delete fails, or the bucket is made again |

Tombstones have a key space of their own. That costs a fresh upload one more check, but a list after `rm -r` would otherwise read
through a day's tombstones. A purge raises the guard only to the newest thing that it removed, not to its cut-off, so a keeper with a
wild clock can expire keys early but cannot push the horizon into the future, where it would refuse every write.

**The collector needs no conditional commit.** The first plan was to read a name's layouts, expand the manifests, and commit if nothing
had changed. A hot name would starve that for ever. But once an upload is fenced its chunks only move forwards: checkpoint, record,
replaced version. So the collector fences first, then reads those three in that order, and what it does not find is garbage for good.

**An attempt that was overtaken waits.** Resuming fences the checkpoint's holder, yet the original and the retry must report one result
(P3.c). If the original failed at once, its client would resume and fence the other, and the two could take turns for ever. So it carries
on without checkpoints, and at its commit waits for the successor's receipt while the successor makes progress.

**Whoever meets a closed bucket finishes its delete.** No lock and no timeout is involved. The closures that a deleted bucket leaves are
how a gateway with a stale cache finds out, in the round trip that it was making anyway.

## What it costs

`cargo bench -p keelhaul-catalog`. Two shards of three members, TLS and syncs on, one calling process, 3 s a cell. The machine (32 cores)
was shared, at a load average of 50 to 90, so **the waits are pessimistic and noisy**. CPU is us an operation; etcd's is all six members.

| Operation | At a time | A second | p50 / p99 ms | Caller | etcd |
|---|---|---|---|---|---|
| fresh put | 1 | 282 | 2.1 / 38 | 284 | 3,550 |
| | 32 | 4,322 | 6.7 / 21 | 53 | 450 |
| | 128 | 12,934 | 6.7 / 69 | 50 | 235 |
| | 256 | 15,298 | 14 / 58 | 26 | 122 |
| get | 1 | 1,361 | 0.6 / 4.0 | 191 | 911 |
| | 32 | 14,277 | 1.7 / 9.4 | 29 | 128 |
| | 128 | 64,971 | 1.8 / 5.8 | 18 | 58 |
| | 256 | 67,194 | 3.0 / 12 | 10 | 27 |
| overwrite | 1 | 284 | 2.4 / 13 | 422 | 3,575 |
| | 256 | 6,910 | 35 / 77 | 59 | 330 |
| delete | 1 | 238 | 2.7 / 20 | 434 | 4,005 |
| | 256 | 6,286 | 36 / 109 | 63 | 386 |

An earlier run, on a quieter machine, had a lone put at 1.3 / 4.4 ms and 34,900 puts a second at 256. The request is what costs, not
the operation: at a steady 2,000 a second batches hardly form, and etcd spent 850 to 1,900 us a put and 580 to 1,130 a get. So the
budgets are within reach only when about a hundred operations are in the catalog at once.

Embedded: 315 us a lone put, 36 us at 128 at a time. Handing each read to a blocking thread cost 78 to 158 us; reading single keys in
place costs 3 to 8, at the price of holding up a runtime thread when a page is not in memory.

### Batching: how eagerly to send

Whatever is queued for a shard goes as one request. I tried fewer requests in flight, and a least gap between batches (80c4592).
Cells are etcd's us an operation, then p50 in ms.

| In flight, gap | put, 2,000/s | put, 128 at a time | get, 8,000/s | get, 128 at a time |
|---|---|---|---|---|
| **2, none** | 1,353; 3.4 | 173; 12.3 | 213; 1.5 | 43; 2.3 |
| 1, none | 830; 5.1 | 174; 7.0 | 267; 1.5 | 45; 2.2 |
| 2, 1 ms | 1,891; 1.8 | 205; 5.6 | 185; 2.4 | 40; 3.1 |
| 1, 1 ms | 1,450; 2.4 | 178; 5.7 | 189; 2.1 | 42; 3.3 |
| 2, 2 ms | 745; 5.8 | 248; 42 | 102; 3.0 | 33; 3.5 |

I expected a clear win from the gap. For puts the neighbours' disk traffic moved the figures more than the setting did, since slow
syncs make large batches. For gets a 2 ms gap halves the cost at a middling rate, and doubles the wait. The wait is what we care about
most, so there is no gap. One in flight or two could not be told apart here; I kept two, because with one an operation waits up to two
round trips on a slow link. This deserves another run on a quiet machine.

### Hot names

Eight gateways overwrite one name. Left to race (91725f7), each round has one winner and all the rest read again. With a queue for each
name, which we called a *lane*, a process has one transaction in the race, and a win commits all that queued behind it.

| Writers | Racing: a second; p99 | Lanes: a second; p99 |
|---|---|---|
| 8 | 202; 199 ms | 230; 220 ms |
| 64 | 56; 3.3 s | 1,026; 207 ms |
| 512 | 13; 39 s | 4,783; 336 ms |

### Lists: a wrong guess

I assumed that a read with a limit costs what it returns. etcd walks its index to the end of the range, to report a count that we never
use. Our member now answers plain reads itself, after the same quorum check (26a08d1). A page of 10, p50 and etcd's CPU:

| Objects | Stock | Stopping at the limit |
|---|---|---|
| 20,000 | not measured | 1.1 ms; 2.5 ms |
| about 100,000 | 30 ms; 53 ms | not measured |
| 1,000,000 | 149 ms; 319 ms | 1.1 ms; 2.6 ms |

A page of 1,000 from a million takes 5 ms. Names are hashed into *partitions*, and a list merges a scan of each. Each partition is asked for
its share and two standard deviations more, so one round is usually enough; a partition whose rows were skipped by a delimiter asks for
less next time.

### Failover

A fixed deadline for each attempt is either too long for a paused leader or too short for a slow disk, where resending adds load. So
after 100 ms without an answer we only ask the members who leads, and give the request up when the term changes. At 1,000 puts a
second, the longest wait was 0.62 to 0.94 s with the leader paused (six trials), 0.48 and 0.66 s with it killed, and 10 to 99 ms with a
follower paused, which is the machine's noise. No put failed.

The figures above are from before [catalog-speed.md](catalog-speed.md), which replaced gRPC and changed the batching.
The engine then spoke gRPC over `h2` directly. It needed two methods, and had to choose the member for each attempt and know whether a failed
request was sent; `etcd-client` would also have needed `protoc`. I did not measure the two against each other.

## Can the tests fail?

One suite runs on both engines. I removed nine safeguards in turn: the fence check, the horizon for uploads, the floor, moving a receipt,
the guard's epoch, the closure check, the second look for objects in a closed bucket, and the fences on resume and on expiry. Each broke
between one and six tests. The epoch is caught only on etcd, since embedded shards are one file.

## Limits

- An attempt that outlasts the retention fails, and must resume from its checkpoint.
- Every value has a CRC bound to its key, and a damaged one is read from another member. A member
  [finds damage itself](catalog-damage.md), and is refilled.
- Receipts and fences were all kept for a day, which [the farm could not afford](catalog-size.md).
- Nothing moved ranges yet; [that came next](range-moves.md). A mover must copy every space and the range's closures, carry the guard,
  and change the old guard rather than remove it. One test does such a move by hand.
