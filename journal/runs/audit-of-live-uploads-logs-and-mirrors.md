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

## The last of these runs

At `101a6179`, in a release build, 79 faults of 70 kinds met 322,944 attempts. Each layout had three or four
minutes of faults, from its own share of the deck. Every gateway had its cache, and one served S3. No read or follow was stale or
corrupt, no saved object or kept version was lost, no mirror went back, and each request that was looked for was in the
access log or inside a gap.

| Layout | Seed | Faults | Attempts | |
|---|---|---|---|---|
| `copies` | 450101 | 21 | 88,455 | |
| `coded` | 450102 | 14 | 74,113 | |
| `wide` | 450103 | 19 | 74,633 | Stopped after its first read-back, so it has none after a last power cut. |
| `three` | 450104 | 25 | 85,743 | Stopped after both read-backs, during a restore. |

| Of 193 promises | | |
|---|---|---|
| Held, as far as they were checked | 147 | |
| Broken, and [a known issue](../../README.md#known-issues) | 1 | 172 |
| Not broken in the runs, but inside [a stated limit](../../docs/guide/limits.md) | 35 | 1 to 5, 8 to 10, 32 to 34, 41, 44, 50, 51, 53, 67, 70, 73, 85, 87, 91, 94, 95, 100, 119, 120, 125, 132, 138, 155, 158, 160, 173, 182 |
| Not checked | 10 | 42, 89, 145, 148, 149, 162 to 165, 168 |

Promises 13, 22, 29, 41, 122, 126, 128, 129, 131, 134, 136, 137, 139, 141, 142, 144 and 147 came up only in runs at `9cec8517`
or `05dafe67`. In the four runs above, 10, 15 to 19, 21, 23, 25, 30, 76 and 91 had no check of their own: their faults
were dealt, and no answer was wrong. Nor had 13 or 41 earlier. Of 161, 192 and 193, only expiry, `Cache-Control` and the refusal are checked.
