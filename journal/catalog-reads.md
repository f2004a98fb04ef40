# A read asks the leader for the keys, and another member for its term

A reader asks the shard's leader for the keys and, at the same time, asks another member for its
Raft *term*, the count of the shard's elections. If no later term has begun, the leader's answer is
current. So a read is linearizable in one round trip, with no lease and no wait for a disk.

**Status:** decided in the first version, and still in force. This entry describes it on etcd. [The
catalog on Raft and RocksDB](catalog-on-raft.md) says what changed, and [The
catalog](../docs/design/catalog.md#a-read) describes reads now.

## The problem

Every get reads the catalog, and etcd confirms each read with a procedure called ReadIndex: the
leader sends heartbeats to both followers and waits for one. Those messages pass through the loop
that also syncs the log, on the leader and on the follower. So a read cost 900 us of CPU when it was
alone, took two round trips, and waited for two disks that it had no use for. A lease would avoid
that, but a paused leader would then answer from old state.

## The rule

The reader asks two members at once. The leader sends its applied state, and a second member, the
*witness*, sends only its term. Both answer from counters that are raised as Raft's messages leave
(`said.go`), so neither touches Raft or a disk. The answer counts if:

1. the leader has led term T since it last started, has sent no message in a later term, and has
   applied an entry of T;
2. it has applied everything that it has told a follower to be committed;
3. the witness has sent no message in a term after T;
4. each of the two accepts the other's process as the one that now runs that member.

Otherwise the read goes through etcd's ReadIndex as before. That also serves a reader that can reach
only one member.

## Why it is safe

Let the read begin at t0. Both answers are made after t0, because a batch is closed before it is
sent. We need the state to hold every entry that anyone had seen applied by t0, on any member, by a
write's answer or by a read.

**No later term had a leader at t0.** It would have needed two votes of three, so one from the
leader or from the witness. A vote leaves through the transport, and so does a candidate's request
for votes, which stands for its vote for itself. The counter is raised before the message leaves,
and never falls. So one of the two would have reported a term above T, against condition 1 or 3.
Pre-votes are not counted; they promise nothing.

**Earlier terms are covered.** Entries are applied in order, and all that earlier leaders committed
lies before T's first entry (condition 1).

**Term T is covered.** The leader's own answers come from its applied state, which only grows. A
follower applies an entry only after the leader has said that it is committed (condition 2), or has
sent it a snapshot of applied state. The leader does *not* wait for entries that are committed but
that nobody can have seen yet: those writes have not returned, and are ordered after the read.

The state holds only committed entries, so a later read, which by the same argument holds all that
this one saw, never goes back.

**Restarts.** A member serves only after [the check at its start](replaced/etcd-rejoin.md) has given it a
term at least as high as any it may have voted in, and its counter starts there. So a witness with
an old or empty disk is as good as any.

**Replaced machines.** This is the case that we nearly missed. A machine that was replaced may still
run, and knows nothing of its successor's votes; a reader with an old list of addresses could pair
it with a deposed leader. Raft's own links shut out an old process by the random *run id* that each
draws at its start, so the answers carry those too. A successor takes part only after *both* others
have accepted it in place of the old run, so by t0 whichever of the pair is genuine has stopped
naming the other (condition 4). It also keeps a member from being its own witness, or one of another
shard.

No step uses a clock. Timers only choose whom to ask. If the witness is silent, the reader asks the
other follower 1 ms after the leader's answer, and falls back on ReadIndex after 50 ms. We add no
consensus: this is the quorum check of ReadIndex, with the reader carrying the messages.

## The tests

`p4_h_a_deposed_leader_that_has_not_heard_is_not_believed` pauses the leader, cuts it off from its
peers but not from clients, writes through the new leader, and wakes the old one just before a
reader that still trusts it asks. With condition 3 removed it returns the old value. The older test
that pauses and kills leaders and followers under load now runs on this path too.

## What it gained

The two ran alternately on one 8-core machine, three times each. [The entry on the batch
protocol](replaced/etcd-batch-protocol.md) has the set-up and the other figures. A *head* is a request for an
object's metadata.

| Figure | ReadIndex (`eff39bb`) | A witness |
|---|---|---|
| 1,000 heads and 200 puts a second, while two `dd` saturate the disk: head p50, ms | 68 to 102 | 0.4 to 0.5 |
| the same, head p99 | 232 to 295 | 1.5 to 2.2 |
| the same, put p99, which shows what a sync took | 299 to 379 | 283 to 412 |
| `small-get`: members' CPU, us a get | 53 to 60 | 14 to 21 |

Under `farm-peak`, pausing either follower left the longest small operation on its shard at 17 and
21 ms; on the other shard it was 16 and 26.

The leader could have asked the follower itself, and shared one question among many gateways. That
was not built. It takes a second round trip and wakes the leader twice, and it pays only when reads
from several gateways arrive within one round trip, which is when a read is cheap already.

## What still waited for a disk, on etcd

etcd locks readers out while it flushes its database, which it did every 100 ms. The log is what
makes a write durable, so we flush every 30 s or 10,000 rows (`flush_ms`), at the price of replaying
that much on a restart. The runs above are too short to hold many flushes. A compaction flushes
after each 500 rows, and reads wait for those too; batches of 4,096 made no difference that we could
see on a small shard, and were not tried on a large one.

**Topic:** The catalog. It is linearizable in one round trip, with no lease. The figures are from etcd.
