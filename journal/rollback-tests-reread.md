# The tests of rollbacks were read again by someone who had not ported them

[Notes](notes.md) and [recovery](recovery.md) replaced the design that many tests described, so those could not stay
as they were. A second reader compared each test and script of `ef32bf44` that is gone or changed with its
replacement. Three checks had been lost, and are back.
[One scene that was refused](#one-scene-that-is-no-longer-refused) is now answered.

**Status:** a record, under [the rule for changing a fault test](changing-fault-tests.md).

## Method

The list came from the difference of the two trees, and not from the authors: every test function whose name is
gone, every changed line of a test, and every deleted script. The verdicts are by reading, unless they say otherwise.
For the audit's promise check, only its author's account was read.

## What had been lost

| Old test | What was missing | Now |
|---|---|---|
| Those of `keeper/mistakes.rs` and `overrides.rs` that required `collection_held` of a shard that has gone back | No port required it before a recovery. | `expect_stop` waits for both in one report, in every scene. |
| `an_override_that_loses_an_earlier_one_begins_another_era` | Only the audit had two overrides from one log. | `an_override_that_loses_an_earlier_one_stops_the_shard` |
| `an_acceptance_that_arrives_late_does_not_cover_a_later_loss` | Its port only shows that `resume-collection` accepts nothing. The acceptance is now `recover`'s question, and the check after it had no test. Nor had a resumption from before a recovery. | `an_agreement_that_comes_late_does_not_cover_a_later_loss` |

## One scene that is no longer refused

A shard is added, and a gateway is paused. The root and every storage node go back to before that shard, and the root is
overridden. The root then goes down, and the gateway wakes. An override used to begin an era, which shut that gateway out.
Now the root finds no note that it lacks, and serves. The ports of the two tests with this scene run `recover` here,
though nothing would tell an operator to. Without it, on real processes:

| | `ef32bf44` | With notes |
|---|---|---|
| Puts that the gateway confirms, of 16 | 0 | 10, on the shard that the root has forgotten |

Two shards then own those names. Once a keeper had run, the 10 could be read and the status was unhealthy. The scene
takes old copies of every storage node, which is [a limit](../docs/spec/guarantees.md#losses-that-go-unnoticed) of both designs. But
the old one had the override for a second sign. It has since been [fixed](bugs/shard-forgotten-by-every-disk.md).
Its script cut the gateway off from a root that runs. It passed on `ef32bf44`, and with notes another gateway denied 19 confirmed puts of 32.

## The other verdicts

Names are shortened. The new tests are in `testing/system/rollback`, unless another place is given.

| Old | New | Verdict |
|---|---|---|
| `keeper/eras.rs`: a request that waits while its bucket is lost | `generations.rs` | As strict. The waiting gateway is refused for good, where it caught up. |
| `keeper/marks.rs`: a delete, a revocation | `notes.rs` | Stricter: one domain no longer confirms. The old copy may now serve, but only with the write. |
| The same: crowding out, a gateway that starts, one that has confirmed nothing, slow syncs | `notes.rs` | As strict. The first now allows the copy no write at all. |
| The same: nothing is collected, a new keeper collects | `notes.rs` | As strict. The first has the second shard go back in place of the root, and reads every object afterwards. In the other, the shard waits, and not only its keeper. |
| `keeper/mistakes.rs`: an old shard, an old root, two copies from while no keeper ran, a lost write, one acceptance, a lost bucket | `copies.rs` | As strict, with `recover` for the acceptance. Three pass if the shard serves, but must then find the write. No list may succeed before the stop, which is new. |
| The same: acceptances that are earlier, unheard or timed out | `a_recovery_does_not_cover_*`, `resuming_collection_covers_no_loss_*` | As strict. |
| The same: going back from a restore to the old folders | `the_folders_from_before_a_restore_*`, and `recover/local.rs` | **Another promise.** Those folders serve nobody. A later backup or the salvage must bring every object back. Only the audit salvages the folders themselves. |
| The same: too late an era, a gateway that is cut off at an override. `shard/lineage.rs`: a gateway that has missed a loss | `a_second_restore_*`, `islands.rs` | As strict, with generations for eras. |
| `keeper/overrides.rs`: 15 scenes of moves | `moves.rs` | Each must still read every object. Three had required that a move or a removal waits for a member that is down. It now goes ahead, and the same override must lose nothing. |
| The same: two forgotten shards | `islands.rs` | Stricter after a recovery, since a denial fails them too. **Without one, see above.** |
| The same: two outages of the root, the wait that is named | `notes.rs`, `overrides.rs` | As strict. |
| The same: no era to vouch for | None | Its mechanism is gone. The scenes that it guarded are the two forgotten shards. |
| `shard/lineage.rs`: an old copy that goes on, three pardons | `shard/rollback.rs` | The first is the same. The others are reversed: the shard must answer nothing. |
| The catalog's `old_sources.rs`, `cluster_map.rs`, `restores.rs` | In place | As strict. A stopped shard's rows cannot be counted, but the salvage must have every name. |
| `keeper/changes.rs`: two dead nodes of three go with no flag | Two of four, and two of three with `--give-up` | **Another promise,** which the changelog gives. |
| `security/boundaries.rs`, and storage's test of roles | In place | A member is now admitted to a storage node, and must be refused an ordinary request. The gateway's test has one more role. |
| Unit tests of marks, eras, pardons and vouching | `crates/model/src/note`, storage's `notes.rs` | Ported, or gone with their code. |
| The catalog's `full.rs`: a keeper adds no row to a full shard | A fixed bound | The old check required a known issue. |
| `shard/service.rs`: three budgets of 32 MiB | 80 MiB | The same budget and limits, now that 48 MiB are for the program. |
| Storage's test of a full node: an empty one takes under 64 KiB | The same beside its ballast and notes, which must be under 1.5 MiB | It allows only those two reserves, and bounds them. The later checks count them. |
| `keeper/collection.rs`: no keeper lasts for the grace time | Its probe is dropped at once | As strict. An open download now keeps its version. |
| The simulator: deletes while the only storage node is down | `check_delete_waits_for` | That delete must end as unknown, and succeed when it is sent again. The garbage check is kept. No mutant was removed. |
| The simulator: comparing members' stores | Without the row `=history` | As strict for all rows that there were. |

| Script | Verdict |
|---|---|
| The eight known issues of rollbacks: two old disks, witnesses that are down, two acceptances, an old destination, a root that goes back twice, replaced storage, a root outage, a second restore | Each has its scene and its check. The ports pause nodes where the scripts cut links. The test of replaced storage requires that no token works on both sides, since [an island](../docs/spec/guarantees.md#islands) cannot be stopped. |
| A hasty copy, a stalled download, paused uploads | As strict. The last has 3,000 uploads on smaller nodes, where the script had 16,000. |
| A member's memory | **Another promise:** the script's 32 MiB are refused, and the peak must stay within 80. |
| A full node on btrfs, a full shard's abandoned bytes | **Narrower.** One has a simulated disk, and the other has no keeper. |
| An override that forks the map, a gateway that misses a restore, a bucket that comes and goes during a backup | As strict. The gateway must now give no answer until it has the new config. |
| One disk from before a restore | As strict in its terms and checks. It does not first write enough to flush the stores. |
| A restore with a slow clock | Only together with `shard/clocks.rs`, which has the script's slow machine beside right members. The port has a library's key, which no clock affects, and its backup is taken by a right clock. |

## Trying it as an operator

These worked, most of them with the old program's client: the upgrade with and without `generate`, of a cluster and of
`serve`; a shard, and then both, on folders from before the upgrade, which stopped; a backup of the old program; and
an interrupted restore that was given another file. A rolling upgrade, and going back, were refused with the reason.

- **A recovery whose last start had failed was taken for the next.** If the operator mended the node and ran
  `cluster up`, a later `recover --backup` of the same path restored nothing, and exited with 0. Its record now goes in either case.
- **A plan judged a copy by one list of witnesses,** where a cold leader asks both. That was found by reading, and is mended.
- **`cluster up` said nothing for 100 s** while the root waited for two storage nodes that ran with empty disks.

## What is left

- A plan says of what kind a shard's loss is, and not how large. If it has shown a loss, and that shard goes further
  back before the operator agrees, the recovery goes ahead.
- A keeper gave its watermark to every storage node each second. A note goes to three, and to one more each second.
  So in a large cluster, fewer nodes know of the last seconds' writes.

**Topic:** Testing and measuring. A port can keep a scene and lose its check.
