# One answer to each question did not make a small put simpler

From `5bd4df9f` to `4b35b688`, several questions went from many answers to one. But more came than went: the product has 17% more lines, twelve more
fields in its configs and none fewer, and **a small put meets more mechanisms than it did: 57 against 52. The aim of fewer was missed.**

**Status:** a count, made by reading the two trees. Nothing was run for it.

## The problem

A review of `5bd4df9f` found that a small put met about 40 mechanisms, that twelve checks could turn back its commit, and that five questions each had several answers.
Most of the 256 bugs before it were where two features meet.

## Lines

These are the lines that are not blank, in the Rust, Go, Python and protobuf of `crates` and `sdk`, without tests, examples and generated code. Files are compared by path, so a line
that was changed, or moved to another file, counts as gone and as come.

| | Before | Went | Came | After |
|---|---|---|---|---|
| The catalog: `catalog`, `rules`, `shard` | 25,518 | 2,503 | 7,093 | 30,108 |
| The other servers: `gateway`, `chunks`, `storage`, `keeper`, `node`, `model`, `coding` | 40,220 | 2,655 | 6,985 | 44,550 |
| The transport: `wire`, `mux`, `tls`, `queue`, `env` | 10,169 | 222 | 4,122 | 14,069 |
| Libraries: Rust, Go, Python | 22,742 | 1,062 | 3,419 | 25,099 |
| `s3`, `mirror`, `cli`, `admin` | 24,087 | 1,267 | 3,885 | 26,705 |
| New programs: `mount`, `notify`, `feed` | 0 | 0 | 3,454 | 3,454 |
| **All** | **122,736** | **7,709** | **28,958** | **143,985** |

| | Before | Went | Came | After |
|---|---|---|---|---|
| Fields in `deploy/config`, with those that all roles share counted once | 97 | 0 | 12 | 109 |
| Constants of type `Duration` | 203 | | | 259 |
| The keeper's jobs | 22 | 1 | 4 | 25 |
| The gateway's background loops | 12 | 2 | 1 | 11 |
| The catalog's commands | 30 | 7 | 2 | 25 |

The new fields are `pace_bulk`, `skip_levels`, `metrics_token_file`, `hedge_writes_after`, `share_domains`, `share_after` and three that begin with `balance`, and
three that `generate` writes: `pairs`, `fronts` and `mirrors`.

## Mechanisms

| Question | What went | What came | What stays beside it |
|---|---|---|---|
| Is this change in force everywhere? | Seven commands and four loops | [One command and one routine](terms.md) | The wait of 500 ms for S3's settings, and the copies in the map |
| Does the audit see this commit? | The wait for gateways, `unnamed`, `unaudited_gateways`, and five paths that committed chunks | [A question to the storage nodes, and one path](audit-by-its-fence-alone.md) | The fence, its claims, and the check for known holes |
| May this gateway serve? | `contact`, `reach`, `rootless`, and the poll of all nodes | [One state machine](gateway-standing.md) | The leases themselves, told revocations, and former gateways |
| Is this a retry? | The marks for the SDK for C++, and a second command for each put of an AWS SDK | [Tickets](tickets.md), and [binding at the gateway](gateway-binds-a-key.md) | The seven other answers |
| Is this version still read? | Nothing | Nothing | All five answers |
| Should a client leave a gateway? | Three rules, by pings and by the gateway's word | [Hedges](hedging-calls.md) and [trials](gateways-on-trial.md) | The ping for silence, and each connection's cost |
| Should a leader hand over? | The comparison of commit times, and the search for a member with more witnesses | [One trial](leaders-on-trial.md) | Raft's timeout, and suspicion |
| May a member go on without a majority's replies? | Pledges, and counts in shared memory | [The leap](bare-majority-leaps.md) | The rejoin term, and the override |
| What brings lost writes back? | Writing successions | [The archive](archive-of-the-log.md) | The code that reads old successions |

Six of these nine questions have fewer answers than they had. Beside that came fifteen mechanisms that answer new ones: the pacer, the limit on small
work, clients' turns, hedged writes, levels, shared domains, stems, the map's pages, evening out shards, growing a shard, shared passes, loading shards side by side, undo numbers, the mount and the notifier.

## What a small put meets

The review named the twelve checks, and did not list the rest of its 40. So this list was made anew, by one rule for both trees: whatever can route, delay, refuse, repeat or record a
native put of 4 KiB. It is cut finer than the review's, and only the difference means much.

| Where | In both | Went | Came | Before | After |
|---|---|---|---|---|---|
| Client | The key and its date; binding a chosen key; the choice of connection; reserved slots; the opening allowance; the retry budget; the deadline; the ping for silence | The watch for stalls; ejection by pings; leaving a gateway that is cut off | The hedge; the gateway's trial | 11 | 10 |
| Gateway | The token's grants; revocations; the budget; the rate for the cores; fair queues; **leases**; the cache of buckets; quotas; the access log; the wait for the end mark; **known holes** | Tracking unnamed chunks | The limit on small work; clients' turns | 12 | 13 |
| To storage | Block checksums; the choice of group; ejection; the group's epoch; the quorum; another group after a failure; the shared sync | Streams and credit between servers | Calls on lines; the hedged write | 8 | 9 |
| Catalog | Routing and batching; the commit's loop; receipts; **the caller's mark, the range's epoch, the freeze, the revocation fence, the closed bucket, the generation, expired dates, the upload's fence, the audit's fence, the full shard**; the overlay; tallies and expiry's indexes; the feed; kept versions and garbage notes; Raft; notes; neighbours | The comparison of commit times | The leader's trial; the archive; the level; the count of load; the undo number | 21 | 25 |
| **All** | 46 | 6 | 11 | **52** | **57** |

The twelve checks are in bold. **All twelve are still there.** Two are now made in one function for every kind of write, and the revocation fence, the closed bucket and the audit's fence are
put in force by one command. Stems and the pacer are left out: the first changes a hash, and the second holds no small body back.

## Wrong guesses

- **That merging a gateway's standing would remove about 400 lines.** The files concerned went from 940 to 1,112.
- **That removing duplicate answers would shorten the put's path.** The duplicates were mostly beside that path, in how facts are spread and how faults are judged. Each of the twelve checks guards a promise of its own.
- **That the path could get simpler while its tail got shorter.** Seven of the eleven that came are there for the small put's latency or cost: two hedges, two trials, the limit on small work, clients' turns, and calls.

**Topic:** The servers' code. The lines, settings and mechanisms that went, beside those that came.
