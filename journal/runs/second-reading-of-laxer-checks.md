# A second reading of 18 checks that had become less strict

An independent reading of the tests at `195dfb0a` listed these. A model that wrote neither side then compared each old check with its
successor. Verdicts on Rust tests are by reading alone, unless they name a run. "The rig" is `testing/audit/promise-check`, which CI does not run.

| Commit | What had changed | Verdict | Why |
|---|---|---|---|
| `2868d828` | The suites ran with no cache. | Restored in part; covered | The tests of revocations have it on. So does the fault suite, which reads back again after a power cut has emptied it. In the rollback, recover and keeper suites it would hide bytes that were wrongly collected, so it stays off. Half of the simulator's histories have it, and so does each of the rig's recoveries and revocations. |
| `03d5f598`, `c0787d09` | The simulator excused a lost put that had succeeded, and ran `catalog open --without`. | Restored, but for the opening | No put that succeeded or was read is excused. The operator again swaps the latest disks in over a copy that has confirmed a retry. It still opens a shard that waits after one emptied domain and a witness with no note, and every fact must then hold. |
| `443b5765` | No stop was judged after a list of witnesses had changed during a rollback. | Restored, but for the stop that is right | The simulator records the lost marks on the nodes that left, and excuses only a stop that names one of them and its node. It tells that a mark is lost by the product's `History::lacks`. Failovers run in such histories again. 10,000 seeds pass. |
| `67fa2bb4` | Deletes do not run while the only storage node is down. | Still laxer | The product has changed. `testing/known-bugs/promises/delete-needs-a-storage-node.py` is the expected failure. |
| `36d29af2` | The shard suite's raw calls wait for no note. | As strict | They never had. Notes beside refills, damage and rejoining are in the cluster simulator and the fault suite, and `is_first` is in the proof simulator. |
| `0386cb3a` | The mutant `former-member-forgotten` went. | Covered | Its commit said that a unit test guards that line, but none reached it. Now `p1_h_a_former_member_is_kept_until_its_group_has_been_counted` does. |
| `5d5f83dd` | The mutant `self-copy-unconditional` went. | Covered | `p1_a_copy_onto_itself_never_undoes_a_write_that_succeeded_meanwhile` |
| `792bdd78` | A member got 80 MiB for 32. | As strict; the rig's restored | The Rust tests kept their limits, and gained one on the peak. The rig now gives 72 MiB, the least that a member takes with its cache, and allows its peak nothing over. |
| `0349e2e2`, `315b29d0` | 3,000 paused uploads for 16,000, and no real btrfs. | As strict; restored | The table shrank with them, to 1,900, and all must now succeed, where only `Busy` had counted. The rig has `drain-a-full-node-on-btrfs`. |
| `af9e2ae2` | Garbage may stay for 5 s after health. | Never promised | P1.h makes health a matter of saved data. A group that differs only by garbage is healthy before repair comes to it, so the old check was a race. The test now counts the newer chunks on the old disk's node at the moment of health, where garbage could have made up the bytes. That no garbage is copied is still checked exactly. The 5 s stay, and a stalled machine could exceed them. |
| `ccbba9c5` | A mirror's metric had to reach only 3 s, at any time. | Restored | It must reach 6 s, and come within 3 s of the status. It is refreshed only every five rounds, so it cannot be required at once. |
| `195dfb0a` | A paused node was tried with new names. | Restored | One name, which has kept to that node for 20 puts, must leave it and return. |
| `836403e1` | "One key" counted only the rows below `z`. | As strict | The rest must be exactly four after 20 puts, so none can leak. |
| `ad45d3da` | `resume-collection` could succeed while a shard was down. | Restored | It holds. But the scene pauses the gateways too, and by reading, a gateway passes a silent shard over. |
| `70c2fc2d` | A gap with no end lasted for ever. | Restored | It breaks promise 182 unless its gateway's clock was changed, and then covers no request after that fault. |
| `39469305` | The simulator's objects expired before the last blackout. | Restored | Expiry is awaited after it again. The read-back passes over only `NotFound` in the bucket whose objects expire, and `ledger::race_with_expiry` sees that none goes early. |
| `b40da89a` | No keeper runs while a client on a bad link copies. | Covered | The rig has `upload-for-longer-than-the-collector-waits`, and its keepers run beside its bad links. |
| `abbad060` | The DASH player may skip a segment. | Replaced | ffmpeg's player goes by the clock, so it cannot tell a late segment from its own lateness. In `test_no_segment_of_the_dash_example_is_late_or_lacks_a_frame` the camera waits for the viewer, so lateness is counted in frames, and all 200 must decode. It fails with a viewer that does not follow. No delay in seconds is checked, and none is promised. |

## Tests that changed after `1fa331e4`

Each was read in the same way. Two had become laxer, and were mended: Go's small transfers no longer met a cold connection, and on
busy cores a waiting get's paced timeout was never reached. Three stay laxer, as the price of fixes:

- The proof simulator gives a failover 150 ms for 50 if any member has yet to apply an entry of its term.
- A live upload whose name has been written may take five more writes to be followed again.
- Go's tests of timeouts talk to a stand-in for a gateway, on a simulated clock, with the same limits.

Five more had changed in their setting:

| What had changed | Verdict | Why |
|---|---|---|
| The simulated operator replaces a disk that has bad sectors, while it waits for health. | Never promised; narrowed | Health beside a disk that keeps losing chunks [was a bug](../bugs/healthy-beside-a-disk-that-does-not-work.md). The operator no longer takes the report's word: the simulated disk must have been damaged twice, or have taken a write on a bad sector. No history was seen to reach this. |
| The test that any nodes can go puts each object until it is coded. | Restored, as far as O-92 and O-93 promise | A put must be coded unless it took 100 ms, or the gateway has logged a link as down. It fails if half of all bursts are kept as copies. |
| The gateway's suite repeats a scrape of metrics that fails. | Restored, but for the node's own limit | Only a scrape that has lasted 5 s, when a node cuts it off, is repeated. It fails if one in ten gets a 500. The first failure's error was thrown away, and 30 runs on overloaded cores did not repeat it. By reading, that limit is the likely cause: the port is bound before the test begins, nothing evicts a lone connection, and a storage node's scrape waits for its index's lock. |
| `p4_h_the_chunk_of_a_refused_put...` waits for a guess. | As strict | Every try must be refused and must read the first bytes, and the last must have guessed. That the very first get guesses was never promised. |
| The rolling restart let the fronts catch up before its encoders exited. | Restored | That went with [the fix](../bugs/ffmpeg-behind-haproxy-loses-its-last-puts.md). |

## Tests that changed after `3cb3b402`

A model read every changed or deleted check that others had written, and ran none for that. These ask for less:

| What changed | Verdict | Why |
|---|---|---|
| `write_until_followed` follows with a wait. | Laxer; since restored | A follow with no wait no longer waits for the writer's gateway, so five tries would be a race. O-163 still promises that it returns to an overtaken upload that grows, and this test no longer shows that. |
| The power cuts' audit runs `catalog open` beside two dead machines. | Laxer; never promised | Two silent domains may have the only notes. It does so only in that scene, and only if the status names just those two. |
| The rig's life of a bucket may get `StorageFull` while the disks are full. | Narrowed | It had excused every step. The head and the delete of an object are judged again, as promise 102 says. |
| The rig stops a log by removing its bucket, and not by a quota. | As strict | No quota stops a log. The sum is still exact. |
| A gateway's test gets 48 MiB more. | As strict | That is now set aside for the program, so the budgets and the bounds are as they were. |
| `o_184_a_full_buffer...` adds up to the gateway's count of gets, and not to 3,000. | As strict on the log | It would now pass a client's needless retry. |
| The simulator excuses an island that has the root and half of the domains. | Laxer in that, stricter otherwise | The guarantees say so. An island with only the root, or only half of the storage, is no longer excused, which [showed a fault of the simulator](../bugs/simulator-does-not-wait-for-an-island.md). |
| A quarter of the proof simulator's histories have neighbours. | Restored | The short run has 533, so that 400 still have none. |

Some expect another answer, as exactly, since a fix has changed it: reads stop without half of the storage, an S3 repeat gets its first answer and not 500,
fsspec refuses a wrapper's close, and a pipe whose writer exits with 1 is not saved. The test of an override cuts the power, since a crash no longer needs one.
The tests that left `neighbours/full.rs` have only moved. The rest are as strict or stricter.

## Tests that changed after `0af822ab`, and the restorations above

Another model, which wrote neither side, read these. It ran only what it says.

| Commit | What changed | Verdict | Why |
|---|---|---|---|
| `e90ff82a` | Scrapes, coded puts, the old disk and DASH. | Stricter | Each only adds an assertion. The coded put's excuse of 100 ms is timed around the whole save, so on busy cores it tells little. |
| `2715f8c7` | Expiry is awaited after the blackout, and a disk's losses are counted. | Stricter | The read-back passes over `NotFound` only in the bucket where every object expires after 6 s, and which had been empty by then. The operator replaces fewer disks. |
| `3f8d6170` | Only a stop that names a lost mark is excused. | Stricter | Each such stop was excused before, on the latest disks too, which was then never tried. It relies on the product's `History::lacks`, so it shares any mistake of that. |
| `685dec2c` | A simulated recovery waits longer if it leaves an island. | As strict | It takes the wait from the plan, as the command does. No check changed. |
| `c2b95f13` | The rig excuses no head or delete for want of room. | Stricter | The repeat of a delete, in a bucket that has been made again, is still excused. |
| `122bcfa6` | A lost overwrite's key is repeated, and a put follows a restore. | Stricter | Every old assertion stays. But the overwrite is now followed by a `set`, so this test no longer has the plain one. |
| `1970d3d4` | In `late_repeats_of_a_restores...` only a batch meets itself at once. | Laxer | Other commands still come again after each later one. The old scene lost every answer of the restore. It passed 11 runs, and did not end in 12 on starved cores, where the new one passed all 6. That is not traced. Nothing asserts that any command is taken for a batch. |
| `1970d3d4` | The test of successors waits for health after its recovery. | Laxer than its first form | It is new since `0af822ab`. It does not show that the objects can be read before their groups have moved. |
| `b138d610`, `8916ea97` | The returned disk has later records, and its nodes are stopped and not killed. | Stricter in the first; another scene in the second | A start could have found the damage with no scrub. With the nodes killed it passed too, in one run. |
| `8916ea97` | 70,000 last copies for 30,000. | Stricter | The time allowed is the same. |
| `77dd64aa`, `34a21b62` | A needless `to_string`, and a mutant's text. | As strict | |

`write_until_followed` is restored: a follow with no wait must find the upload as soon as one with a wait has, and `o_163_a_writer_that_rests...` also brings it back
with no follower that waits. That second part counts no tries, since those would race with the gateway's checkpoint.

## Tests that changed after `fff2ca70`

A model that wrote neither side read these, and ran none of them for that.

| Commit | What changed | Verdict | Why |
|---|---|---|---|
| `453ec6ac` | Go's test of a slow gateway has a simulated clock and stand-ins. | As strict on the client | The 20 ms, the 50 and 5 pairs in a row and the 30 s stay. The prompt gateway now takes exactly 1 ms, so the test no longer has a real one's jitter. |
| `858fd5e8` | A gateway's whole process stays within 112 MiB, and not 80. | Laxer, as is the promise | Its peak was reported as 79 MiB, so the test would miss 30 more. Between 64 and 112 MiB a gateway may now exceed its memory, as [the price of a fix](../bugs/more-memory-carries-less.md). A new test has the budgets exactly. |
| `858fd5e8` | The lab gives a budget under 64 MiB as it is. | As strict | Each test gets the budget that it names, as before. |
| `400b52da` | The mutant `requests-uncharged` left the simulator's list. | Covered, by its author's word | A system test of a parked upload's metadata is said to notice it. No run of the mutants checks that. |
| `e0c6f450` | The test of successors has `dead_after` of an hour, and not 4 s. | Stricter | Health must come with no wait for the removed nodes. |
| `c49b1601`, `0fbc981d` | Two pipes that were saved must now not be. | Another answer, as exactly | The fix changed it, and each has a sound twin that must be saved. A script that exits with 0 is saved though a step inside it exited with 1, as the guide says. |
| `c49b1601` | SIGINT is reset before it is sent. | As strict | An ignored one has its own test. |
| `80e98025` | A retried `DELETE ?cors` of a missing bucket gets 404, and not 500. | Stricter, but for one line | Eight kinds of request are refused, and their late first attempts must change nothing that is read back. That a lone first attempt gets exactly 404 is no longer checked there. |
| `c2ff0392` | HAProxy's set-up moved to a helper. | As strict | |
| `bc1bc437` | Go's plan of an undo is given its start. | As strict | It is the page's time, which the plan used to take by itself. |
| `8fee9b9e` | An admitted roster has 500 KiB. | Stricter | |
| `58c8bc60` | A member on an old disk must stay silent twice as long. | Stricter | |
| `4c18f4e8` | The test of an undo through a fast clock went with its fix. | Laxer than its first form | It was new since `fff2ca70`. The bug is open again, with an expected failure, and a new test has the regression that the fix had caused. |

The same model [made the test of a crowd laxer](../bugs/crowd-test-fails-on-slow-reads.md), so that is not among these.

Of the two tests that `1970d3d4` left laxer, `late_repeats_of_a_restores...` now asserts that some command was taken for a batch. Its old scene is not restored,
since that did not end on starved cores. The test of successors still waits for health: by its earlier comment the groups must move first, so a read before that would be a race.

`p1_c_success_with_no_piece_to_spare_is_caught` once waited in vain, on overloaded cores, for every running node to seal a piece. The end of the writes now ends that wait too.
A second reader found both of its verdicts as strict, but that it no longer shows in passing that every node gets a piece. That a slow node was the cause is a guess.
The simulated operator now also [replaces a disk that was damaged twice](../bugs/simulated-operator-keeps-a-disk-that-was-damaged-twice.md), which has had no second reader.

## The rig's excuses

Its judge had passed six follows that were told of an abort, though their uploads were saved. These excuses have gone:

- `UploadAborted` for an upload that had lasted 30 s, or beside a fault of any gateway that either side had used.
- Any other failure of a follow, if the name had a second upload.
- `undo -r`, once any gateway's clock had been wrong.
- 32 MiB over a gateway's budget.
- A front's refusals that are missing from the access log beside a fault, and requests that got `Busy` or `Draining`.
- One failed read of a library in a thousand.

Three of its checks were wrong about today's product. A live put whose checkpoint has expired is settled by `UploadNotFound`, and must then never
take effect. A front may refuse an overtaken PUT with 409. At a quota, a `set` that would add a version is refused, while tags and undos go on.

An independent test of the core corrected the rig at `fff2ca70`, and a model that had not written the corrections read them:

- Its gateways get 48 MiB more, so that their budgets are as before.
- A version goes to an unsettled copy, and not to a put of the same size, if that put began after a later version was confirmed. It needs such a copy, as before.
- A repeated change of settings may get `ConditionFailed` only if the revision has really risen.
- A restore must now give the successor of a collected version, and a key that does not fit must make the status unhealthy. Both are stricter.

**Topic:** Testing and measuring.
