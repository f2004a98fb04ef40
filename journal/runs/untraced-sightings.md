# Failures that were seen once or twice, and never traced

None has a test. They are from builds up to `5bd4df9f`.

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
