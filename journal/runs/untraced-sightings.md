# Failures that were seen once or twice, and never traced

None has a test of its own. The first table is from builds up to `5bd4df9f`.

| Sighting | What is known |
|---|---|
| In the simulator, a delete got `KeyExpired`. | The simulator's window can be 5 s, and such a delete has since been given a new key. |
| In the simulator, a shard served nobody after a rollback. | `195dfb0a` gives that message if a move's source and all storage nodes are put back. `5bd4df9f` says "gone back in time" there. |
| Under faults, about one paused upload in 10,000 failed as `Superseded`. | The rig's `abandon_after` was shorter than the time between two renewals of a checkpoint. That explains all but one, in the large run. |
| Repair stalled beside a hung disk. | Probably the status, which counted sound chunks as short. |
| Mixed disks filled unevenly. | |
| Puts to busy names never ended, in [the audits](audits.md), and [335 on overloaded cores](first-fixes-of-195dfb0a.md) while a catalog member was replaced. | The generator gives up 10 s after a run, and a commit may wait 32 s, so no hang was shown. |
| A leader never reopened its files. | |
| A list and a feed together lacked eight names. | Probably the rig, which took a failed list for an empty one. |
| A drain failed, and a restore failed. | Each may have been the rig's fault. |

These are from the builds that became 0.2.0, with 400 to 750 threads waiting for 32 cores. The tests among them passed when they were run again.

| Sighting | What is known |
|---|---|
| `bursts::o_91` had more than one chunk, `bursts::o_93` had an early checkpoint, and `p1_b_the_manifest_of_coded_parts` had a part as copies. | A stripe that is 2 s late is sealed short. |
| `p4_d_a_paused_download_that_has_lost_its_stream` waited in vain for a deleted version to go. | Once the keepers were too starved to keep their lease. Its own reads may also have kept the version, so it now rests between them. |
| `recover` ended by a signal, in one of 20 runs of the test that stops and continues it. | |
| With one zone of three down for ten minutes, 2,245 of 131,016 calls failed. None was wrong. | Three shorter runs had no failure. |
| Beside 9,600 stand-ins for disks, the lead changed four times during a rebuild. | |
| Seed 14 of the simulator failed: the lead went round the members beside one slow storage disk. | It came again. [The failure was the simulator's own](seeds-and-mutants-of-0.2.0.md#seed-14), but why the lead moves is only guessed. |
| `test_a_rolling_restart_behind_haproxy_loses_no_segment` failed twice at a load of over 700: once with four answers of 503, and once with a playlist that did not end within 30 s. | |
