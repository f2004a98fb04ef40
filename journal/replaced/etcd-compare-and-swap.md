# Gateways ran the catalog's rules, and committed to etcd by compare-and-swap

What a write does is decided by *rules*, which are pure functions of the keys that they read. Each
gateway used to run them itself, and then asked etcd to apply the result only if none of those keys
had changed.

**Status:** decided in the first version. **Replaced** by [rules that run in the
shard](../rules-in-the-shard.md), which are still pure functions. [The records](../receipts.md) that they
write still stand.

## The problem

A gateway may be paused at any instruction, for any time, so its commit must be right however late
it arrives. It must also be cheap. Our aim for the whole cluster was about 500 us of CPU for a put
of 4 KiB, and 120 us for a get, while one etcd request alone costs 3,000 us for a write and 900 us
for a read.

## The keys that a rule reads become its checks

The *engine* was etcd, or else a store embedded in the single-process server. It could read some
keys, and write some keys if others still had given values. A rule ran against a `View`, which noted
each key that the rule asked for. Those keys became the transaction's checks. Nobody listed checks
by hand, so nobody could forget one, and a paused gateway's transaction was either still right or
rejected. That had three benefits which we had not planned:

- **A commit needed no read.** A key that had not been read was guessed to be absent, and the guess
  was checked like any other value. An upload to a new name was the ordinary rule run on an empty
  view: one transaction, with seven checks and one key written.
- **Nobody listed the keys to read.** Running a rule on an empty view showed which keys it needs.
- **Several writes could share a transaction.** Their rules ran on one view, one after another.
  [Popular names](etcd-queued-writes.md) relied on that.

Checks compared values, and not etcd's revisions. That sent an overwritten record twice, but kept
etcd's concepts out of the interface. A value that changed and changed back did no harm, because the
decision depended on nothing but the value.

## What it cost

These are from `cargo bench -p keelhaul-catalog`, with two shards of three members, TLS and syncs
on, one calling process, and 3 s for each row. The machine (32 cores) was shared, at a load average
of 50 to 90, so **the waits are pessimistic and noisy**. A *fresh* put is one to a new name. etcd's
CPU is that of all six members.

| Operation | In flight | Operations a second | p50 / p99, ms | Caller's CPU, us an operation | etcd's CPU, us an operation |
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

An earlier run, on a quieter machine, had a lone put at a p50 of 1.3 ms and a p99 of 4.4 ms, and
34,900 puts a second with 256 in flight. The cost lay in each request to etcd, and not in the
operations that it carried. At a steady 2,000 operations a second, batches hardly formed, and etcd
spent 850 to 1,900 us on a put and 580 to 1,130 us on a get. So the aims were within reach only with
about a hundred operations in the catalog at once.

The embedded store took 315 us for a lone put, and 36 us with 128 in flight. Handing each of its
reads to a thread that may block cost 78 to 158 us. Reading single keys on the calling thread cost 3
to 8 us, at the price of holding up that thread when a page was not in memory.

These figures are from before [a batch protocol replaced gRPC](etcd-batch-protocol.md). The client
then spoke gRPC over the `h2` library directly. It needed only two methods, and had to choose the
member for each attempt and know whether a failed request had been sent. The `etcd-client` library
would also have needed `protoc`. We did not measure the two against each other.

## Can the tests fail?

One suite ran on both engines. We removed nine safeguards in turn: the check for a fence, the
horizon for uploads, the floor of versions, moving a receipt out of a replaced record, the guard's
epoch, the check for a closed bucket, the second look for objects in a closed bucket, and the fences
on resuming and on expiry. Each broke between one and six tests. The epoch was caught only on etcd,
since embedded shards were one file.

## Limits at the time

- Every value had a CRC bound to its key, and a damaged one was read from another member. A member
  [found damage itself](etcd-flipped-bits.md), and was refilled from the others.
- Nothing moved ranges yet; [that came next](../range-moves.md). We noted that a move must copy every
  kind of record and the range's closures, carry the guard along, and change the old guard rather
  than remove it. One test did such a move by hand.
