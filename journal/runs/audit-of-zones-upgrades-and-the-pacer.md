# The audit of zones, upgrades and the pacer

No read was stale or corrupt, and no saved object was lost, in any run that is listed here. What broke was time: **the pacer slowed a client that was short of CPU, and uploads timed out on
narrow, full links.** An interrupted `cp` also sent everything again.

All ran on one machine of 32 cores, at a load of 60 to 800, with the Python client of `6e69178b` unless another is named. So a time is evidence only beside its control.

## The last run

It was on a debug build of `04ad77d9`, with that commit's Python and Go clients, at a load of up to 800. It dealt only chosen faults. 317 promises held, 5 were broken, and 193 were not checked.

| Layout | Seed | Faults | Attempts | Broken |
|---|---|---|---|---|
| `copies`, with grey faults and an upgrade | 571502 | 11 | 72,294 | 172, 174 |
| `zones`, with full links, moving ranges, and a zone that was down and one that was emptied | 571786 | 11 | 88,186 | 189 |
| `copies`, with hedges, stories, a crowded front and two recoveries from the members' stores | 571502 | 6 | 58,124 | None |
| `zones`, with bulk that fills the links | 571917 | 1 | | 141, 518 |

| Broken | How |
|---|---|
| 141, 518 | 12 and 32 coded uploads timed out, while small gets took 26 ms. **It is open.** |
| 172, 174 | One flush took over 12 s. The rig's own writer had twice chosen the gateway that was cut off from storage. |
| 189 | A mirror was ended by SIGHUP, as in the run below. |

Promise 504 was not run again, and nothing has changed for it. One later commit changed the gateway's queue for its cores, and has not been through the rig.

## Every kind of fault under load

A release build of `05d994d3` was dealt each kind once, a quarter on each layout. The upgrade needs a debug build, and is below.

| Layout | Seed | Faults | Attempts | Broken |
|---|---|---|---|---|
| `zones` | 568909 | 28 | 108,683 | 158 |
| `copies` | 568910 | 26 | 100,765 | 189 |
| `coded` | 569514 | 27 | 143,011 | 7, 11, 69, 74, 75 |
| `racks` | 569438 | 27 | 95,945 | 172, 174 |
| `zones`, eight faults that come apart | 568910 | 8 | 10,972 | 141, 504, 518 |

Together, 350 promises held, 12 were broken, and 152 were not checked.

| Broken | How |
|---|---|
| 141, 518 | Uploads timed out on full links. See [the pacer](#the-pacer). |
| 504 | An upload of 120 MiB that was killed after 70% sent 98% to 100% again, since all its parts were open. Downloads resumed. |
| 158 | Once, `undo -r` refused to guess while a member's clock was 30 s wrong. That is X33. |
| 7, 11, 69, 74, 75 | Once, 118 of 127 streams had begun after 10 s. Once, gets beside them took 546 ms, and 249 ms on another connection. The rig's client is short of CPU and sends no times, so the pacer is the likely cause. |
| 172, 174 | One flush took over 12 s, beside a lost leader and at a load of over 500. Heads took 5 s just then. It is not traced. |
| 189 | One mirror was ended by SIGHUP, which neither the product nor the rig sends. Probably it was paused as the shell that had started the rig ended, but that is not proven. |

## The pacer

**A busy client.** No link was shaped. Each client ran for 10 ms in every 40, and moved 100 MB. These are seconds, in two alternating pairs on `05d994d3`:

| | `pace_bulk = false` | On |
|---|---|---|
| An upload by `5bd4df9f` | 7.5 and 2.6 | Not done in 25, both times |
| An upload by the same build | 4.2 and 1.9 | 5.8 and 7.0 |
| A download by the same build | 2.3 and 1.1 | 4.2 and 2.2 |

The lead came from the rig's own stalled streams, which took 29 and 41 s to get going where 3.5 s was usual. `313f56f4` then let an upload's window grow again, and allowed for such peers.
On `04ad77d9`, the old client's upload took 2.3 and 3.4 s, against 3.7 and 2.3 unpaced. Its download still took 2.3 and 2.7 s, against 1.0 and 1.1, which breaks promise 519 and is a stated limit.

**Full links.** Three gateways had 50 Mbit/s each, with a queue of 100 ms. 36 uploads and 36 downloads of 4 MB never rested, and had a timeout of 10 s. Each cell has two phases of 30 s, the second with nodes that stutter.

| Build | Layout | Median small get, ms | Uploads that timed out |
|---|---|---|---|
| `6e69178b`, unpaced | `copies` | 393 and 352 | 3 and 0 |
| `05d994d3` | `copies` | Not kept | 2 and 3 |
| `05d994d3`, with gateways unpaced | `zones` | 524 and 500 | 3 and 2 |
| `05d994d3` | `zones` | 51 and 79 | 9 and 22 |
| `04ad77d9`, debug | `zones` | 26 and 26 | 12 and 32 |

So some time out with no pacer too, and it made that worse only for coded uploads. Two mends, `23233524` and `662d4b38`, did not help those. The last row has no unpaced control.

## Features that had had no tester

These ran on a debug build of `6e69178b`. `sequences.py` gives each folder one writer, so every answer, list and feed is known, and a hedge that takes effect late must show.

| What was tried | Result |
|---|---|
| Puts, copies, deletes, sets, parts and buckets, with conditions and keys, by Python and Go. Gateways, storage nodes and members stuttered, commands reached the catalog late, and the power went. | None was wrong, of 66,047 calls in these and the next two rows. |
| A leader's disk was frozen, or it was cut from the gateways or the storage nodes | The slowest put took 90, 170 and 150 ms. |
| A gateway was cut from the cluster | The slowest put took 130 ms, and six downloads went on with their version. |
| 36 moves of ranges by load, with four values of `--together`, while keepers and members were killed | None of 36,188 calls was wrong or failed. Lists and feeds were exact. |
| Three disks were emptied, and four keepers that shared the audit were killed and paused | The status counted just the objects that could not be read. |
| Keepers were killed in their snapshots, and the catalog was then destroyed | `recover` lost nothing. |
| All those faults, and full links, under the usual load | None of 121,782 attempts was wrong. |

The scripts of earlier bugs gave 25 right and 2 short. Java's download is still reset if its limit for a key is lowered. One of 80 forked puts got 500, at a load of 340: probably its SDK's retry (X61).

## Zones, upgrades and S3's keys

These ran on their authors' builds, just before they landed.

| What was tried | Result |
|---|---|
| A zone was emptied: with a further disk, among late disks, while groups moved, after disks had traded zones or a zone had shrunk to two, and with the whole catalog | Every object read back. Declared uploads of 262 KB to 5 MB were all coded, at 1.82 times. |
| Six domains of two disks, under the usual load and 12 faults | None of 56,458 attempts was wrong. |
| A roll in any order, partly back, and `finish`, among 32 faults with a restore | None of 137,952 attempts was wrong. |
| A node went back during `finish`, beside killed keepers. The old program then started on its own disk, an earlier copy and an empty one. | It served nobody. With no folder to tell it, it did not say that it was too old, which is mended. |
| `recover` by the newer release before `finish`, a roll back, and `recover` after `finish` | Nothing was lost. |
| 240 buckets were removed and made again, beside late and racing attempts of S3 puts | None took effect after a 404. |

The first scenes of zones passed on a build that coded nothing, since it dropped the map's new field. Only the check of the overhead showed that.

**Topic:** Testing and measuring. A scene must show that it has met its feature, and a pacer needs a busy client as well as a full link.
