# A second reading of the tests that changed after `5bd4df9f`

A model that wrote neither side compared each test that had lost lines with its successor. Four checks had gone with no need, and are restored.
One test was laxer and hid a failure, which has since been mended. Verdicts are by reading alone, unless they name a run.

| Commit | What changed | Verdict | Why |
|---|---|---|---|
| `f3ab36a6` | Eleven scenes of `recover` and `rollback` now delete the archive first. | As strict | They judge what a recovery says and does when writes are lost, which now takes that. No assertion changed. |
| `f3ab36a6` | An abandoned shard comes back whole, and not empty. | Stricter; the old case restored | No test was left in which a shard has neither a disk nor an archive. `p1_h_a_shard_that_has_neither_a_disk_nor_an_archive...` has the old assertions. |
| `f3ab36a6` | The three tests of full logs of successions went. | Went with their mechanism | The archive has tests of a drain of every node, and of a keeper that dies. None has a witness that dies while no keeper runs. |
| `25e68945` | Five tests of pledges and of counts in memory went from `shard/rejoin.rs`. | Another answer, as exactly | Two members on an old and a sound disk now serve by the notes, and must lose nothing. Two that both lack writes must still stay silent. |
| `148b488b` | Two tests of stalled uploads plant `rare-renewal`. | As strict | It restores their scene. The sound half of the pair has it too, and a test of its own covers the renewal. |
| `62424c82` | The simulator's mode for versions, and the checker's model of them, gave way to one model. | Stricter; the judge's own test restored | It runs 8 seeds for 2. But nothing showed that the new model refuses a lost version or a broken lock, as 15 cases had for the old one. `model/tests.rs` has those cases again. |
| `62424c82` | The simulator's S3 scripts share a signer. | As strict | Only code moved. |
| `b89f6d94` | `test_shared_ids.py` follows tickets. | As strict, but for one test; restored | A late request may now succeed where it failed, and must still change nothing. The test of a copy that is given another's result had gone, though a journal entry names it. |
| `8feaa501` | `lab/permit.rs` went. | As strict | It checked nothing. nextest's queue does its job. |
| `9da2de70` | The audit's fence in the catalog's `audits.rs`. | Another answer, as exactly | A write may pass once the disks vouch for it, and the test counts each question. |
| `2cb3ee30` | Dead nodes go while a gateway is silent, where they had to stay. | Covered | That wait protected a late commit. `1c57e288` tests that such a commit is refused. |
| `fc1fb39d` | The test that too little memory is refused went. | Restored | The rule had moved to all roles, and no test reached it. It now tries three roles. |
| `19ce9194` | The catalog's harness waits for each shard's empty list. | As strict | It fixes the scene that the tests were written for. |
| `c1bc1f40` | `o_110_a_source_that_can_confirm_no_write_is_copied` begins again if its source stops serving. | **Laxer** | It still judges the mirror. But it was the only test to show [a warm leader that stops serving lists](the-archive-meets-every-suite.md), and it would loop until its time limit if that always happened. Eight rounds of that scene in a release build did not repeat it. `77c69a71` then mended a cause, and made the test strict again. |

## Tests that changed with hedges, lines, stems and the leaders' trials

Rows two to four, and the last, are judged from the changes themselves. The others rest on their authors' accounts.

| What changed | Verdict | Why |
|---|---|---|
| A shelf's id no longer outlasts a restart. | Another answer | The old assertion was [the bug](first-trial-of-the-archive.md). |
| In the shard's simulator, a slow leader must be replaced once its followers get complaints, and not by itself. | Stricter in time, laxer in its trigger | It has 4 election timeouts for over 60 s, and a slow disk must cost no election. But the complaints are given by hand. `a_leader_on_a_slow_link_hands_over` still has real callers. |
| That test takes any member's `claiming the lead` for the leader's `handing over`. | As strict | Another member must still lead. |
| A stalled tenant's short stripe may count among the coded bytes. | As strict | Two exact sums are allowed, and both need the others' uploads to be coded. |
| Go's test of slots knows one gateway, and the storage node's harness sends calls. | As strict | No assertion changed. |
| The interrupted download that leaves nothing is of 30 MiB, and not 200. | Another answer | A larger one now keeps a draft, and has a test of its own. |
| The lab's `Harness` switches hedged writes off. | **Laxer than the default** | Its tests count stored bytes exactly. So none of them shows that a hedge's spare chunk is collected. The fault suite and the gateway's tests keep the default. |
| The simulator's grey faults no longer bound a bulk put at 1.2 s. | **Laxer than its first form** | About one seed in ten took 1.3 to 2.1 s. The check was loosened, and the system was not mended. The design chapter says when an upload moves. |
| The test of a full connection has 600 slow streams, and not 200. | As strict | Spare connections now give 200 all a slot, so that scene was no longer set. |
| A small delta of the map may have 96 bytes, and not 64. The fuzzing of cursors does not check the bucket's bytes. | Another answer | Both formats changed. The delta's test has four kinds of change for one. |
| Stems and grey faults change what fixed seeds draw. | As strict | The same seeds now play other histories. |
| A restored member's test also waits until the link that this member had made has ended. | As strict | It failed once with a stale read, over a link that outlasted the snapshot. The test assumes that none does, and the guarantees except that case. No test shows that exception. |

**Topic:** Testing and measuring. Which changed tests asked for less, and what was restored.
