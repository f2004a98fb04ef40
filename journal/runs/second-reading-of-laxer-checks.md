# A second reading of 18 checks that had become less strict

An independent reading of the tests at `195dfb0a` listed these. A model that wrote neither side then compared each old check with its
successor. Verdicts on Rust tests are by reading alone. "The rig" is `testing/audit/promise-check`, which CI does not run.

| Commit | What had changed | Verdict | Why |
|---|---|---|---|
| `2868d828` | The suites ran with no cache. | Restored in part; covered | The tests of revocations have it on. So does the fault suite, which reads back again after a power cut has emptied it. In the rollback, recover and keeper suites it would hide bytes that were wrongly collected, so it stays off. Half of the simulator's histories have it, and so does each of the rig's recoveries and revocations. |
| `03d5f598`, `c0787d09` | The simulator excused a lost put that had succeeded, and ran `catalog open --without`. | Still laxer in its workload | No put that succeeded or was read is excused. The operator no longer swaps the latest disks in over a copy that has confirmed a retry, which avoids a loss that the README lists. It still opens a shard that waits after one emptied domain and a witness with no note, and every fact must then hold. |
| `443b5765` | No stop is judged after a list of witnesses has changed during a rollback. | Still laxer | Such a stop can be right. To tell, the simulator would have to know which marks each node that left had. Other histories, and earlier rounds, are judged. |
| `67fa2bb4` | Deletes do not run while the only storage node is down. | Still laxer | The product has changed. `testing/known-bugs/promises/delete-needs-a-storage-node.py` is the expected failure. |
| `36d29af2` | The shard suite's raw calls wait for no note. | As strict | They never had. Notes beside refills, damage and rejoining are in the cluster simulator and the fault suite, and `is_first` is in the proof simulator. |
| `0386cb3a` | The mutant `former-member-forgotten` went. | Covered | Its commit said that a unit test guards that line, but none reached it. Now `p1_h_a_former_member_is_kept_until_its_group_has_been_counted` does. |
| `5d5f83dd` | The mutant `self-copy-unconditional` went. | Covered | `p1_a_copy_onto_itself_never_undoes_a_write_that_succeeded_meanwhile` |
| `792bdd78` | A member got 80 MiB for 32. | As strict; the rig's restored | The Rust tests kept their limits, and gained one on the peak. The rig now gives 72 MiB, the least that a member takes with its cache, and allows its peak nothing over. |
| `0349e2e2`, `315b29d0` | 3,000 paused uploads for 16,000, and no real btrfs. | As strict; restored | The table shrank with them, to 1,900, and all must now succeed, where only `Busy` had counted. The rig has `drain-a-full-node-on-btrfs`. |
| `af9e2ae2` | Garbage may stay for 5 s after health. | Still laxer | Health never promised that garbage has gone, so the old check was a race. That none of it is copied is still checked exactly. |
| `ccbba9c5` | A mirror's metric had to reach only 3 s, at any time. | Restored | It must reach 6 s, and come within 3 s of the status. It is refreshed only every five rounds, so it cannot be required at once. |
| `195dfb0a` | A paused node was tried with new names. | Restored | One name, which has kept to that node for 20 puts, must leave it and return. |
| `836403e1` | "One key" counted only the rows below `z`. | As strict | The rest must be exactly four after 20 puts, so none can leak. |
| `ad45d3da` | `resume-collection` could succeed while a shard was down. | Restored | It holds. But the scene pauses the gateways too, and by reading, a gateway passes a silent shard over. |
| `70c2fc2d` | A gap with no end lasted for ever. | Restored | It breaks promise 182 unless its gateway's clock was changed, and then covers no request after that fault. |
| `39469305` | The simulator's objects expire before all are read back. | Still laxer, for the last blackout | A read-back cannot judge a name that is expiring. `ledger::race_with_expiry` has expiry meet the faults of the rounds. |
| `b40da89a` | No keeper runs while a client on a bad link copies. | Covered | The rig has `upload-for-longer-than-the-collector-waits`, and its keepers run beside its bad links. |
| `abbad060` | The DASH player may skip a segment. | Restored for a missing one; still laxer for a late one | The test reads the first three segments back. It cannot tell a late segment from a late player. |

## Tests that changed after `1fa331e4`

Each was read in the same way. Two had become laxer, and were mended: Go's small transfers no longer met a cold connection, and on
busy cores a waiting get's paced timeout was never reached. Three stay laxer, as the price of fixes:

- The proof simulator gives a failover 150 ms for 50 if any member has yet to apply an entry of its term.
- A live upload whose name has been written may take five more writes to be followed again.
- Go's tests of timeouts talk to a stand-in for a gateway, on a simulated clock, with the same limits.

Another reader found three more that are laxer in their setting:

- The simulated operator replaces a disk that has planted bad sectors, while it waits for health.
- The test that any nodes can go puts each object until it is coded, so it would pass needless falls back to copies.
- The gateway's suite repeats a scrape of metrics that fails.

Nobody else has read the wait for a guess in `p4_h_the_chunk_of_a_refused_put...`, or [the change to the rolling restart](../bugs/ffmpeg-behind-haproxy-loses-its-last-puts.md).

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

**Topic:** Testing and measuring.
