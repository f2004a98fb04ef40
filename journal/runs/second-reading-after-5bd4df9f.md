# A second reading of the tests that changed after `5bd4df9f`

A model that wrote neither side compared each test that had lost lines with its successor. Four checks had gone with no need, and are restored.
One test is laxer and hides a failure. Verdicts are by reading alone, unless they name a run.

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
| `c1bc1f40` | `o_110_a_source_that_can_confirm_no_write_is_copied` begins again if its source stops serving. | **Laxer** | It still judges the mirror. But it was the only test to show [a warm leader that stops serving lists](the-archive-meets-every-suite.md), and it would loop until its time limit if that always happened. Eight rounds of that scene in a release build did not repeat it. |

**Topic:** Testing and measuring. Which changed tests asked for less, and what was restored.
