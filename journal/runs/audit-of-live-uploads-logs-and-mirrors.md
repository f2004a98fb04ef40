# The audit of live uploads, access logs and mirrors

These features brought 25 promises, 169 to 193. The rig's own client learnt previews and follows from the
specification, and the load gained two processes. [The audit](../../docs/testing/audit.md) has the latest result.

## What it found

| Promise | What was wrong | How it was found |
|---|---|---|
| 182 | A gateway that crashed, and returned with its clock behind, lost records and left no gap. | By asking which of the rig's faults the gaps' arithmetic could not bear. |
| 101, 103 | A lost kept version was reported as its name's object. Deleting that, as advised, removed sound data and mended nothing. | The first restore since the load gained kept versions never became healthy. |
| 172 | If an open chunk's three nodes restart in turn while its writer rests, new followers get nothing until the next write. | A scene of its own, since the load's writers never rest for long. |

The random load, which took most of the work, found nothing.

## False alarms

- Resting live uploads seemed not to survive any restart. The rig's `abandon_after` of 30 s had expired their
  checkpoints, which are renewed once a minute. The guide warns of that, and the scene now uses the default.
- Once, a list and an added feed together lacked eight names, while the gateways were cut off from storage. The errand had read only
  the list's first page, and ignored its code. O-47 allows short pages. That page was not recorded, so the cause is inferred.
  With every page read, it has not come back.
- Requests of another tenant, and parts of uploads, were at first looked for under the wrong bucket and operation.

## Showing that the judges can fail

`--doctor` tells 35 lies, of which 15 are new, and all were caught. An errand that judges by itself leaves no line to falsify,
so `saboteur` stands in for the program. It broke 157, 158, 160, 161, 166, 175, 180, 184, 186 and 191. For 91, 102, 156 and 167, a copy of
the rig was edited: one more member was killed, an object was left unwritten, a version unlocked, and a leader alive.
The checks of 43, 174, 177, 178, 181, 185, 192 and 193 have not been seen to fail.
