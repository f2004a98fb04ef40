# New seeds and every mutant, for 0.2.0

The aim was 3,000 new seeds of the cluster on `290f9948`, the last commit that changes the product, and all 148 mutants.
**Both were missed, for want of cores, and the first by far.** All mutants ran, 135 were noticed, and 13 were not in the seeds that they got.

## Seeds

| Commit | Passed | Failed | Kinds | With an upgrade | Pairs of features that met, of 105 |
|---|--:|--:|---|--:|--:|
| `290f9948` | 15 | 0 | 4 of the model, 3 of restarts, 3 plain, 2 with folders, 2 of grey faults, 1 of rollbacks | 4 | 99 |
| `fb6e23aa` | 85 | 0 | 23 of the model, 22 plain, 9 with folders, 8 of grey faults, 8 of restarts, 8 of rollbacks, 7 in zones | 20 | 105 |

Those on `290f9948` were 728000000, 728000001, 728000003, 728000004, 728000005, 728000006, 728000007, 728000008, 728000009, 728000010, 728000011, 728000012, 955000000, 955000002, 955000003. The histories that were under way when the time ran out are not counted.
Those from 728000000 ran in the mutants' program with none planted, and the others in the debug build. Those on `fb6e23aa` were from 314000000, 314001000 and 314002000.
At about 20 core-seconds each, the 3,000 need 17 core-hours, and the run had under one core for a quarter of an hour.

## Seed 14

It passes on `fb6e23aa`. But with either of two mutants that have nothing to do with it, it failed in the same way, so they only gave it another history.

Its cluster has one storage node, a retry window of 5 s and an election timeout of 150 ms. While everything is deleted, that node takes 2 s for a sync. A delete
was in doubt for 22 s, and got `KeyExpired` with an unknown outcome. That is the right answer, and the ending wrongly asked for success. It now sends such a
delete once more, if it has really outlasted the window.

The lead also went round there, five times in 12 s, which is what was seen before. Trials go on for as long as requests are late, and each claim came after the leader had
failed them for about 70 ms. That seed holds up one waking in 256 for up to 30 ms, and its members' patience is 25 ms, so chance may explain them. **That was not shown.**
No answer was wrong.

## What a seed costs

The profile is flat: 12% is the allocator, 10% handshakes, 7% copying, and nothing else has more. No check was taken out. These are core-seconds of seed 2, in single pairs
that ran at the same time on crowded cores. All give the same digest.

| Change | Before | After | Kept |
|---|--:|--:|---|
| Huge pages for the heap, by a tunable of the C library | 12.1 | 9.2 | Yes |
| A build guided by a profile of a dozen seeds, with 16 units of code and no incremental state | 14.0 | 7.7 | Only for these runs. Its two builds cost 100 core-minutes |

The usual seed is larger than that one, and took 30 s before both.

## Fixed seeds

The suite has 34 more histories of a cluster, for about 12 core-minutes: 8 in zones, 4 of rollbacks, 8 plain, 6 of restarts and 8 of grey faults. That makes about 70, and the aim was 200.
Seed 2 gave one digest on 1 core and on 16, with another temporary folder, with and without the tunables, and in two builds of the `sim` profile in different folders.
The debug build gives it another history than that profile does, which was not traced. Two debug builds in different folders were not compared.

## One build for all mutants

A build of the simulator costs half an hour of one core, and 137 mutants change the source. Now each function that a mutant changes has both bodies in
one program. All but five could be built so as they stood. Two of those changed constants, and now change their uses. Three changed the type of a closure, and now test `PLANTED`.

Some mutants show only in one history of fifty, such as that with a certain neighbour. A seed's plan costs nothing to draw, so a mutant says what it `needs` of it.
`no-reserved-slots` had been noticed at the 128th seed, and now is at the first.

A mutant counts as noticed if a seed fails with it and passes without. **That can be wrong,** as seed 14 shows, since nearly any change gives a seed another history. So each failure
that was only a lack of service was read. Those two were struck out, and two more had to fail another seed, which one did.

`best-asks-once` and `majority-secures` passed their first 1,000 seeds. The first now gets 5,000, and the second has a scene of its own, with which 6 of 200 seeds fail.

## Not noticed

But for the first, these had too few seeds to be called invisible. `make sim-mutants` gives each 1,000.

| Mutant | Seeds | What is known |
|---|--:|---|
| `lost-disk-calls-for-no-snapshot` | 17 | It needs all three domains to lose their disks in turn, and then the catalog: about one rollback in twenty. |
| `new-nodes-cost-a-pass` | 12 | It needs three nodes to join at once. It was once noticed within 56 seeds. |
| `follower-ahead-of-leader` | 1,000 | Since a leader commits without its own disk, it has applied all that it tells of by the end of the step. The rule now acts only when a slow disk catches up with megabytes of entries at once, and the shard's values are seldom large. It stays. Before that change 50 of 1,000 seeds failed. |
| `planted-no-spare-piece` | 10 | It needs a stripe that is saved with no spare piece, and then loses one before its repair. |
| `planted-any-position` | 7 | It failed seed 1, but only by a move that never ended, as another mutant did there. So a second seed was sought. |
| `wall-clock-retention` | 9 | It needs a leader with a fast clock, and a key or a cursor that is used afterwards. |
| `split-feed-unfiltered` | 12 | It needs a reader that lags across the split of its range. |
| `stale-welcome` | 8 | It needs a connection that was made under a wrong clock, and lasts into the calm. |
| `failed-sync-hides-segments` | 10 | It needs a sync to fail in the middle of a start. |
| `marks-not-shown` | 13 | It needs members and storage nodes on old disks, and a gateway that runs on: about one rollback in twenty. |
| `unconfirmed-bucket-used` | 17 | It needs a root that no witness hears, a put to a new bucket on another shard, and then the root's rollback. |
| `worst-copy-salvaged` | 17 | A copy that is rebuilt from the archive now takes the place of the members' copies that lack writes. So the order should matter only where the archive is not whole either. That was read in the code, and not shown. |
| `oldest-guard-salvaged` | 18 | It needs two claims to one key range, so a recovery just after a move, with its source on old disks. |

## Noticed

They ran on `fb6e23aa`, or on `290f9948` where the seed has a †. The seeds of one shard run in batches of 100.

| Mutant | Simulation | Seeds run | One that fails | Check |
|---|---|--:|--:|---|
| `level-rises-with-the-floor` | cluster | 13 | 59 | `Level` |
| `archive-lacks-what-an-earlier-leader-committed` | rollbacks | 4 | 2 | `Rollback` |
| `old-disk-keeps-its-shelf` | rollbacks | 13 | 37 | `Rollback` |
| `notes-are-overwritten-unfiled` | rollbacks | 1 | 0 | `Recovery` |
| `every-start-costs-a-pass` | restarts | 1 | 0 | `Cost` |
| `one-start-too-many` | restarts | 1 | 0 | `Health` |
| `start-recorded-before-repair` | restarts | 1 | 0 | `Health` |
| `any-majority-agrees` | restarts | 3 | 2 | `Health` |
| `group-audit-without-basis` | restarts | 1 | 0 | `Health` |
| `count-outlives-a-restart` | restarts | 10 | 8 | `Health` |
| `group-audit-without-fence` | restarts | 1 | 0 | `Health` |
| `fence-is-passed-unasked` | restarts | 4 | 3 | `Health` |
| `no-rejoin` | shard | 100 | 21 | `OneLeader` |
| `witnesses-not-moved` | shard | 200 | 122 | `CommittedEntry` |
| `rejoin-term-too-low` | shard | 100 | 3 | `CommittedEntry` |
| `votes-in-rejoin-term` | shard | 100 | 9 | `LemmaOneVote` |
| `candidate-log-unchecked` | shard | 100 | 5 | `CommittedEntry` |
| `stands-with-short-log` | shard | 100 | 0 | `CommittedEntry` |
| `empty-disk-votes` | shard | 100 | 6 | `CatchesUpFirst` |
| `votes-behind-majority` | shard | 100 | 1 | `CatchesUpFirst` |
| `lost-member-as-witness` | shard | 100 | 46 | `NoPanic` |
| `too-few-witnesses` | shard | 100 | 5 | `CommittedEntry` |
| `pre-vote-from-any-term` | shard | 100 | 3 | `LemmaTermOrder` |
| `pre-vote-for-any-term` | shard | 100 | 27 | `LemmaTermOrder` |
| `rejoin-term-before-bound` | shard | 100 | 0 | `LemmaTermOrder` |
| `replies-from-before-start` | shard | 100 | 0 | `NoPanic` |
| `keeps-best-log` | shard | 100 | 34 | `Recovery` |
| `caught-up-early` | shard | 100 | 26 | `CommittedEntry` |
| `vouches-too-early` | shard | 100 | 6 | `LemmaRejoinTerm` |
| `override-alone` | shard | 200 | 113 | `NoPanic` |
| `evaluates-at-once` | shard | 100 | 0 | `Disk` |
| `sequencer-outlives-term` | shard | 100 | 31 | `Answer` |
| `answers-before-commit` | shard | 100 | 0 | `Answer` |
| `unknown-as-refusal` | shard | 100 | 0 | `Answer` |
| `stale-prefetch` | shard | 100 | 0 | `Evaluation` |
| `overlay-outlives-span` | shard | 100 | 0 | `Evaluation` |
| `tick-does-not-wait` | shard | 100 | 7 | `Clock` |
| `tick-at-election` | shard | 100 | 0 | `Clock` |
| `trims-beyond-flushed` | shard | 100 | 0 | `Disk` |
| `sends-before-sync` | shard | 100 | 0 | `NoPanic` |
| `log-kept-after-install` | shard | 100 | 3 | `NoPanic` |
| `install-not-applied` | shard | 100 | 8 | `NoPanic` |
| `install-keeps-term` | shard | 100 | 95 | `LemmaCommitTerm` |
| `one-full-disk` | shard | 100 | 39 | `Evaluation` |
| `read-with-too-few` | shard | 200 | 112 | `Read` |
| `slow-leader-stays` | shard | 200 | 130 | `HandOver` |
| `leader-waits-for-its-disk` | shard | 100 | 2 | `HandOver` |
| `refusal-is-ignored` | shard | 100 | 49 | `Failover` |
| `silence-is-ignored` | shard | 100 | 49 | `Failover` |
| `lateness-is-ignored` | shard | 200 | 110 | `NeedlessElection` |
| `no-contest` | shard | 100 | 38 | `Failover` |
| `best-asks-once` | shard | 1,100 | 1000 | `Failover` |
| `own-pause-is-blamed-on-leader` | shard | 200 | 170 | `Failover` |
| `warm-leader-waits-for-stragglers` | proof | 100 | 6 | `Recovery` |
| `planted-no-sync` | cluster | 1 | 0 | `NoLoss` |
| `planted-stale-read` | cluster | 1 | 0 | `Recovery` |
| `planted-no-receipt` | cluster | 1 | 0 | `Script` |
| `planted-no-checksum` | cluster | 6 | 4 | `History` |
| `planted-no-fence` | cluster | 6 | 13 | `NoLoss` |
| `planted-old-disk-votes` | cluster | 3 | 4 | `Rollback` |
| `planted-wrong-index` | cluster | 1 | 1 | `Script` |
| `planted-dirty-parity` | cluster | 2 | 1 | `Recovery` |
| `no-heap-sync` | cluster | 2 | 1 | `NoLoss` |
| `domains-ignored` | cluster | 4 | 27 | `Health` |
| `losses-unreported` | cluster | 6 | 21 | `Health` |
| `upload-outlives-bucket` | cluster | 1 | 0 | `Script` |
| `unread-lists-hold-memory` | cluster | 6 | 372 | `Isolation` |
| `strangers-never-evicted` | cluster | 1 | 18 | `Isolation` |
| `no-reserved-slots` | cluster | 1 | 127 | `Isolation` |
| `plus-is-no-space` | cluster | 1 | 0 | `Script` |
| `etag-unescaped` | cluster | 1 | 0 | `Script` |
| `proof-for-each-note` | cluster | 4 | 16 | `Garbage` |
| `no-leader-in-full-shard` | cluster | 2 | 11 | `Garbage` |
| `full-shard-unreported` | cluster | 2 | 11 | `Health` |
| `full-disk-is-final` | cluster | 2 | 1 | `Recovery` |
| `bad-sector-stops-start` | cluster | 10 | 37 | `StaysUp` |
| `deletes-left-out-of-feed` | cluster | 1 | 0 | `Feed` |
| `feed-gap-unnoticed` | cluster | 4 | 4 | `Feed` |
| `waiter-reads-only-once` | cluster | 2 | 1 | `Recovery` |
| `recovered-node-unused` | cluster | 5 | 288 | `Recovery` |
| `moves-never-called-off` | cluster | 2 | 1 | `Recovery` |
| `called-off-newcomer-forgotten` | cluster | 2 | 1 | `NoPanic` |
| `maintenance-never-ends` | cluster | 5 | 7 | `Recovery` |
| `lone-damage-excused` | cluster | 3 | 108 | `Health` |
| `unreachable-is-lost` | cluster | 8 | 7 | `NoLoss` |
| `garbage-is-short` | cluster | 9 | 15 | `Health` |
| `nameless-garbage-stays` | cluster | 9 | 22 | `Garbage` |
| `answers-before-notes` | proof | 100 | 13 | `Confirmed` |
| `one-domain-confirms` | proof | 100 | 42 | `Confirmed` |
| `tail-not-replayed` | proof | 100 | 12 | `Confirmed` |
| `tail-counts-as-committed` | proof | 100 | 26 | `FalseStop` |
| `reigns-are-counted` | proof | 100 | 8 | `Confirmed` |
| `cold-leader-loses-patience` | proof | 100 | 4 | `Confirmed` |
| `restored-leader-is-warm` | proof | 100 | 27 | `Confirmed` |
| `one-proven-vote-is-warm` | proof | 100 | 61 | `Confirmed` |
| `empty-node-is-heard` | proof | 1,000 | 918 | `Confirmed` |
| `lacking-mark-ignored` | proof | 100 | 0 | `Confirmed` |
| `no-doubts` | proof | 100 | 50 | `Reported` |
| `late-nodes-unchecked` | proof | 200 | 110 | `Confirmed` |
| `ask-keeps-ticket` | proof | 100 | 12 | `Confirmed` |
| `notes-without-commit` | proof | 100 | 24 | `Confirmed` |
| `no-echo` | proof | 100 | 4 | `Confirmed` |
| `no-reopening` | proof | 100 | 40 | `Confirmed` |
| `deposed-leader-replaces` | proof | 100 | 43 | `Preserved` |
| `no-leap` | proof | 100 | 1 | `Recovery` |
| `leap-without-notes` | proof | 100 | 10 | `OneLeader` |
| `era-not-reserved` | proof | 100 | 68 | `OneLeader` |
| `leap-keeps-proof` | proof | 100 | 75 | `Confirmed` |
| `leapt-entries-stay` | proof | 200 | 102 | `Recovery` |
| `majority-secures` | proof | 1,700 | 1473 | `Confirmed` |
| `twin-is-a-witness` | proof | 100 | 54 | `FalseStop` |
| `empty-disk-shuns-its-twin` | proof | 100 | 0 | `Recovery` |
| `former-list-dropped` | proof | 100 | 27 | `Confirmed` |
| `generation-not-in-hello` | rollbacks | 1 | 0 | `Recovery` |
| `generations-are-counted` | rollbacks | 1 | 0 | `Rollback` |
| `nobody-retired` | rollbacks | 5 | 3 | `Rollback` |
| `lone-gateway-serves` | rollbacks | 4 | 3 | `Rollback` |
| `only-the-root-vouches` | rollbacks | 3 | 4 | `Recovery` |
| `token-key-kept` | rollbacks | 5 | 4 | `Rollback` |
| `founds-in-any-generation` | rollbacks | 10 | 9 | `Recovery` |
| `kept-chunks-unreferenced` | model | 2 | 1 | `NoLoss` |
| `sharers-uncounted` | model | 1 | 0 | `NoLoss` |
| `shared-chunks-never-freed` | model | 1 | 0 | `Garbage` |
| `lock-ignored` | model | 1 | 0 | `Model` |
| `undo-unconditional` | model | 1 | 0 | `Model` |
| `kept-versions-not-salvaged` | model | 9 | 6 | `Model` |
| `follower-takes-any-commit` | cluster | 6 | 3 | `Script` |
| `live-id-outlasts-its-writer` | cluster | 2 | 1 | `Script` |
| `rewritten-part-is-not-sent-again` | folders | 3 | 1 | `Script` |
| `event-passes-an-earlier-one` | folders | 3 | 1 | `Feed` |
| `parent-closes-before-its-killed-writer` | folders | 1 | 0 | `Script` |
| `domain-holds-all-the-parity` | zones | 6 | 4 | `Recovery` |
| `crowded-zone-is-healthy` | zones | 14 | 14 | `Health` |
| `domains-are-shared-unasked` | zones | 1 | 4 | `Health` |
| `nine-pieces-are-6-plus-3` | zones | 2 | 10 | `Recovery` |

**Topic:** Testing and measuring.
