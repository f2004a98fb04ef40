# The audit of notes, recovery and bad links

Notes and generations had just replaced marks and acceptances. A checker who wrote none of that added 18
promises to [the list](../../testing/audit/promise-check/promise-list.md), and 24 faults to
[the rig](../../testing/audit/promise-check/README.md). [The audit](../../docs/testing/audit.md) has the result.

## The runs

All are of debug builds, on a shared machine. *Apart* means a new cluster for each fault.

| Commit | Layout | Seed | Faults | Attempts | Broken |
|---|---|---|---|---|---|
| `0eb0d160` | `copies`, the new faults and a restore | 414338 | 23 | 64,224 | 7, 11 and 69 in one round |
| `0eb0d160` | `copies`, apart | 414339 | 22 | 164,780 | 136; and one scene that a refused plan spoiled |
| `c7c383ed` | `three` | 414589 | 43 | 197,821 | 7, 11 and 69 in one round |
| `c7c383ed` | `three`, S3's conditions | 415380 | 2 | 4,199 | 7, 11 and 69 in one round; 147 by the rig's own signature |
| `c7c383ed` | `copies`, apart | 415379 | 6 | 59,725 | none |
| `0cf5af38` | `coded`, apart | 415668 | 6 | 75,140 | none |
| `0f8193b7` | `copies` | 417182 | 38 | 183,572 | none |
| `0f8193b7` | `coded`, with a restore | 417185 | 53 | 193,256 | none |
| `0f8193b7` | `copies`, apart | 417183, 417186 | 20 | 211,908 | 136 |

Four other runs were stopped early and not judged. The last `copies` run was stopped before its restore, and
the last run apart with 8 of its 28 scenes undone, for want of disk. Those 8, and the rollbacks of a shard at rest that end in
`recover`, held at `0eb0d160`. Four kinds of fault were not dealt at `0f8193b7` in the half that `copies` had.

All 76 scenarios of misuse held, at `c7c383ed` or `0cf5af38`. One failed at first: it deleted a name that its own
load had deleted, and a full shard refuses a delete of nothing. Of the searches, 14 power cuts were
played and held, among them all 7 of a recovery. Three of `several_dead_machines`, with cuts after 20 to 200 ms, had not ended after
one to two minutes, and were stopped. They destroy two storage nodes just before the cut, so the shards probably wait
for `catalog open`, which the scenario never runs. The other power cuts and `failed_calls` were not run.

## What they found

**The plan hid a loss (136, fixed).** An island with a majority of each shard and two storage domains went on
confirming puts. `recover --abandon` then said that each shard was kept, and that no confirmed write was known to be
lost. The only notes that knew better were on the abandoned nodes. The plan now judges a copy as a cold leader would, and says `may lack
confirmed writes`.

**The plan advised abandoning sound nodes (fixed).** On busy cores, running nodes missed the survey's one attempt, which gave up
after under 3 s. Once that was all 11 of them. The survey now tries for 5 s.

**The plan warns of a loss that is none (136, open).** It came with the first fix. With every node up, a recovery
just after a shard was added said that this shard may lack confirmed writes. It probably had no witnesses yet.
`--faults recover-in-the-middle-of-a-move` shows it when the recovery comes early enough.

**Gets were slow beside stalled streams (7, 11, 69),** in three rounds: 151 to 389 ms, against 16 to 111 ms on another
connection. In each, the cores were shared with several other clusters, and the stalled downloads were still being sent over 2,500 blocks for which they had given credit.
[Earlier audits](audits.md#the-runs) met the same. The claim was left as it is, and held in all 70 rounds at `0f8193b7`, where each loaded cluster had more CPU.

Behind 80 ms and 1% loss, no call of `cp -r`, Python, Go or S3 failed, with gateways restarting too. `cp -r` of 11 MB
carried 7.4 to 7.9 Mbit/s of 10. On busy cores it carried 2.8 to 4.3 of 5. No plain TCP was measured beside it.

## The repeat

At `fd219972`, `copies` had 30 faults and 125,506 attempts (seed 419877), and `three` had 22 and 127,370 (seed 419879).
Each had five minutes of faults. All that they checked held.

## The rig can fail

With `KEELHAUL_DEFECT=old-disk-votes`, a leader ignores the marks that it lacks. `old-members-under-load` then broke 45
promises, and `override-of-another-shard` found 56 saved puts denied (seed 415667). The scenes of `rollbacks.py` have not been run against a planted defect.
