# A catalog shard is tested by simulation, and the simulator by removing safeguards

A catalog member is a state machine with no I/O, and `testing/sim` runs that very code under faults
that a seed chooses, beside a model that knows the right answers. 100,000 such runs, or *histories*,
showed no violation and no stall. Each of 35 safeguards, taken out in turn, made the simulator fail.

**Status:** decided in the second version, and still in force. [The
guide](../docs/testing/simulator.md) says how to run it. [The entry on rejoining](rejoin-term.md)
explains *witness*, *rejoin term* and *forgotten*.

## The problem

raft-rs gives us consensus, but the loop around it is ours: [rejoining](rejoin-term.md), the
leader's running of commands before earlier ones have committed, the logical clock, trimming the
log, and copying the store to a member that is behind. etcd had been tested by others for such
things. The [fault suite](fault-suite.md) runs real processes, so it sees a few elections a minute
and cannot replay one. The bugs that matter here need five or six things to go wrong in order.

## What it models

Each seed draws a shard of one, three or five members, its timeouts, its load, and some of the kinds
of fault. Faults go on for 15 to 60 election timeouts.

- **Links.** Every message is encoded and decoded. It may be lost, repeated, or late by many
  timeouts, and so arrive after its sender has started again. Partitions are in one or both
  directions, for all messages or one kind, and they drop, hold back, repeat or slow them.
- **Disks.** Syncs take time. A crash keeps any first part of the unsynced log writes, and puts the
  store back to any state since its last flush. A start may find an old or an empty disk, or a bad
  log beside a newer store. At most one member has forgotten anything at a time, or two of five if
  both disks are empty. Log limits go down to zero, so trimming and copies are common. Disks fill
  up.
- **Processes.** Crashes, also during a rejoin and between installing a store and clearing the log;
  power cuts of the whole shard; pauses, during which readers still see the last status.
- **Clocks.** Every reading of a wall clock is random. Monotonic clocks run at down to half speed.
- **Clients.** Small rules stand in for the catalog's: appends, conditional writes, deletes, and
  changes of a span, all with idempotency keys. Their answers depend on every value that they read.
  The keys that were read ahead for a command may be of any age. Reads use witnesses, with the
  client's own `is_confirmed`, or go through the log.

The model, which we call the *oracle*, keeps the one committed log, and runs each committed command
again on a state of its own. Every store, evaluation, answer and read is compared with that. A read
is of all keys at once, so linearizability comes down to comparing two numbers, and needs no search.

A history ends in one of six ways, and the shard then has 30 election timeouts to serve a write and
a read and to bring every member up to date.

1. The faults just stop.
2. The power is cut, and one member of five stays down.
3. A witness loses the uncommitted end of its log, which stalled [the earlier rule](replaced/etcd-rejoin.md).
4. Most disks are lost. The shard must first wait, until an operator overrides that.
5. Too few witnesses are left, with the same wait.
6. The leader becomes slow, and must hand over within a further minute, since a leader tries that at
   most once in 30 seconds of its own clock.

## What it does not model

- The server around the member's state machine: RocksDB, raft-engine, the data folder, sockets, TLS
  and relayed requests. The simulator's driver is written to the same contract, and a server that
  breaks that contract would not be noticed.
- Damaged data and failed reads. A failed write is a crash, and damage is an empty disk, which is
  what the server makes of them.
- The catalog's real rules, several shards, and the client's choice of members and its timers.
- Monotonic clocks that run fast, which would make records seem older than they are, and machines
  that are restored with their memory.
- An override that loses writes. In these endings the leader keeps its disk, so that every other
  check still applies.

## 100,000 histories

Seeds 0 to 99,999, on 16 threads of a busy machine, in under two minutes. None failed.

| Event | Count | Event | Count |
|---|--:|---|--:|
| Messages delivered | 705,825,622 | Log writes that trimmed | 2,526,382 |
| Messages lost | 63,916,589 | Log writes that replaced entries | 18,636 |
| Messages repeated | 41,980,973 | Reads of entries from a disk | 1,213,249 |
| Messages delivered after their sender had started again | 11,996,661 | Copied stores installed | 215,195 |
| Partitions | 1,544,706 | Entries committed | 20,330,411 |
| Pauses | 353,413 | Calls answered | 14,098,412 |
| Crashes | 2,223,010 | Resent commands answered from their receipts | 532,405 |
| Crashes of a member that had not caught up | 1,136,451 | Spans deleted or ingested | 3,942,557 |
| Crashes between installing a store and clearing the log | 23,382 | Commands refused for lack of room | 54,323 |
| Power cuts of a whole shard | 279,915 | Calls that passed their deadlines | 1,729,773 |
| Log writes lost in a crash | 192,038 | Calls with an unknown outcome | 341,172 |
| Stores put back by a crash | 764,436 | Reads confirmed by witnesses | 11,957,934 |
| Starts with an old disk | 198,853 | Stale reads that the witnesses did not confirm | 2,013 |
| Starts with an empty disk | 322,048 | Reads through the log | 3,497,462 |
| Starts with an empty disk while another was empty | 89,885 | Recoveries of five members with one down for good | 19,980 |
| Attacks on one safeguard | 133,911 | Recoveries after a witness lost the uncommitted end of its log | 9,313 |
| Leaders elected | 890,008 | Hand-overs by a slow leader | 9,412 |
| Votes by a member that had not caught up | 1,945,636 | Waits ended by an operator | 18,733 |
| Members that caught up after a start | 1,361,741 |  |  |

## Mutants

Each *mutant* is a copy of the source with one safeguard taken out. *Harm* counts the histories in
which a promise was broken, or a member panicked. *Lemma only* counts those in which just a step of
[the argument for safety](rejoin-term.md#why-it-is-safe) failed. The last column names the check
that failed most often. The *overlay* is the leader's record of changes that it has proposed and not
yet applied, and a *tick* is one step of [the logical clock](logical-clock.md).

| Mutant | What is wrong | Histories | Harm | Lemma only | Most often |
|---|---|--:|--:|--:|---|
| `no-rejoin` | A member trusts its disk at every start. | 1,000 | 725 | 18 | `NoPanic` |
| `witnesses-not-moved` | The witnesses' logs are taken without moving them to the rejoin term. | 1,000 | 11 | 1 | `CommittedEntry` |
| `rejoin-term-too-low` | The rejoin term is the witnesses' latest term, and not the one after it. | 1,000 | 172 | 31 | `NoPanic` |
| `votes-in-rejoin-term` | It votes in its rejoin term. | 3,000 | 0 | 17 | `LemmaOneVote` |
| `candidate-log-unchecked` | It does not compare a candidate's log with the witnesses'. | 1,000 | 27 | 2 | `CommittedEntry` |
| `stands-with-short-log` | It stands for election with less than a witness has. | 1,000 | 72 | 4 | `CommittedEntry` |
| `empty-disk-votes` | It votes with an empty disk. | 1,000 | 164 | 0 | `CatchesUpFirst` |
| `votes-behind-majority` | It votes though it is behind all its witnesses. | 1,000 | 621 | 0 | `CatchesUpFirst` |
| `lost-member-as-witness` | One empty disk is a witness for another. | 1,000 | 23 | 0 | `NoPanic` |
| `too-few-witnesses` | It counts itself among its witnesses. | 1,000 | 536 | 108 | `CatchesUpFirst` |
| `pre-vote-from-any-term` | A pre-vote is granted without reaching the term before. | 1,000 | 0 | 157 | `LemmaTermOrder` |
| `pre-vote-for-any-term` | A pre-vote for one term counts for another. | 1,000 | 0 | 44 | `LemmaTermOrder` |
| `rejoin-term-before-bound` | The rejoin term is asked for before a majority has reached the term before it. | 1,000 | 0 | 405 | `LemmaTermOrder` |
| `replies-from-before-start` | Replies to an earlier process are believed. | 1,000 | 47 | 3 | `NoPanic` |
| `keeps-best-log` | The best log ever seen is waited for, even after its holder has lost it. | 1,000 | 49 | 0 | `Recovery` |
| `caught-up-early` | Any entry of the term before the rejoin term counts as having caught up. | 1,000 | 82 | 11 | `CommittedEntry` |
| `vouches-too-early` | Readers are shown the term on the disk before the rejoin term is known. | 1,000 | 0 | 300 | `LemmaRejoinTerm` |
| `override-alone` | An override takes effect before any member has replied. | 1,000 | 20 | 0 | `NoPanic` |
| `evaluates-at-once` | A new leader evaluates before it has applied an entry of its term. | 1,000 | 510 | 203 | `Evaluation` |
| `sequencer-outlives-term` | The overlay and the waiting answers are kept when the term ends. | 1,000 | 196 | 15 | `Evaluation` |
| `answers-before-commit` | Calls are answered when the entry before theirs is applied. | 1,000 | 854 | 0 | `Answer` |
| `unknown-as-refusal` | A call whose entry may yet commit is told that it had no effect. | 1,000 | 711 | 0 | `Answer` |
| `stale-prefetch` | Prefetched keys are used at any age. | 1,000 | 916 | 0 | `Evaluation` |
| `overlay-outlives-span` | The overlay is kept after a span has changed beneath it. | 1,000 | 786 | 0 | `Evaluation` |
| `tick-does-not-wait` | A tick is timed from when the last was proposed, and not from when it was applied. | 1,000 | 68 | 0 | `Clock` |
| `tick-at-election` | A new leader ticks at once. | 1,000 | 524 | 0 | `Clock` |
| `trims-beyond-flushed` | The log is trimmed as far as the store has applied. | 1,000 | 601 | 0 | `Disk` |
| `sends-before-sync` | Votes, acknowledgements and replies leave before their writes are synced. | 1,000 | 140 | 292 | `NoPanic` |
| `log-kept-after-install` | A start does not notice a store that was installed just before a crash. | 1,000 | 416 | 0 | `NoPanic` |
| `install-not-applied` | raft-rs is not told that an installed store has been applied. | 1,000 | 127 | 0 | `NoPanic` |
| `install-keeps-term` | A store is installed without moving to the term in which it was copied. | 3,000 | 0 | 29 | `LemmaCommitTerm` |
| `one-full-disk` | One full disk makes the whole shard full. | 1,000 | 70 | 0 | `Evaluation` |
| `read-with-too-few` | A read needs one witness less. | 3,000 | 16 | 0 | `Read` |
| `follower-ahead-of-leader` | Followers may apply what the leader has not. | 1,000 | 50 | 289 | `Read` |
| `slow-leader-stays` | A slow leader never hands over. | 1,000 | 89 | 0 | `HandOver` |

Six mutants were noticed by lemmas alone. For them the simulator shows that the argument needs the
safeguard, and not that a client would have been harmed without it. Two of the six,
`votes-in-rejoin-term` and `pre-vote-from-any-term`, did make a member vote twice in one term. No
safeguard proved needless.

## The bugs

The first three were found by reading the code while the simulator was being designed, and it then
reproduced them as mutants. It found the fourth when an ending was added for that suspicion.

1. **A panic after a copy** (`install-not-applied`). raft-rs was not told that an installed store
   had been applied. If the member's election timer ran out before it had applied another entry,
   raft-rs looked for entries that were gone.
2. **A read could go back in time** (`follower-ahead-of-leader`). A leader commits on its followers'
   syncs, but applies only after its own, so a follower's store could be ahead of the leader's. A
   read that began while that follower led, and was slow to reach its store, then saw a write that
   the next read did not. A leader now tells followers of no commit that it has not applied.
3. **A copy could make a member acknowledge entries that it did not have** (`install-keeps-term`). A
   store may end with an entry of an earlier term than the one that committed it. A follower
   acknowledges its commit index to any leader of its term without comparing logs, so a deposed
   leader could have counted that for other entries. A store now carries the term in which it was
   applied, and installing it raises the member's term.
4. **An early override caused a panic** (`override-alone`). If no member had replied yet, the rejoin
   term was term 1, and a living leader's next heartbeat named an entry that the empty log lacked.
   The override now waits until the member and those that reply are a majority.

The simulator's first two failures were its own. It took the first member that applied an entry for
the one that committed it, and it missed that a write which survives a crash can complete a member's
catching up.

## Wrong guesses

**That random faults would be enough.** With them alone, five mutants passed 1,000 histories, and
three more failed in only one. Among those was the classic loss of writes, because the rejoin term
makes the leader stand again at once, and it nearly always wins. Six scripted *attacks* now run
among the random faults, each with random parts. They took `candidate-log-unchecked` from 1 history
in 1,000 to 29, and `caught-up-early` from none to 93. So the 100,000 histories are good evidence
about the dangers that someone has thought of, and weaker evidence about others.

**That more faults find more.** At first the shard had no leader for much of each history, and 1,000
histories held only two stale reads for the witnesses to stop. Now some seeds let each fault wait
for a leader, and some clients leave a silent member.

**Topic:** Testing and measuring. Random faults alone missed five of the removed safeguards.
