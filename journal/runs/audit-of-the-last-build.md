# The audit of the last build

A release build of `290f9948` met 144 faults on all seven layouts, with that commit's Python and Go clients. No saved object was lost, and no read was shown to be stale or corrupt.
350 promises held, 12 were broken, and 156 were not checked. **One bug repeats, and is open: an S3 front can cut a stalled download short.**

All ran on one machine, on 16 to 24 shared cores, at a load that mostly lay between 750 and 1,250. So a time is evidence only beside its control. The runs were short. Each kind of fault that
comes under load was given to one layout, and some were not reached. Most of those that need a cluster of their own were not dealt.

| Layout | Seed | Faults | Attempts | With | Broken |
|---|---|--:|--:|---|---|
| `crowded` | 582375 | 17 | 153,528 | Full links, killed uploads | None |
| `zones` | 582722 | 28 | 236,919 | Full links, killed uploads, lost zones | 6, 9, 112; 7, 11, 69 |
| `coded` | 583033 | 34 | 119,732 | Full links, every story, a restore | 74, 75; 85; 172 |
| `copies`, debug build | 583035 | 35 | 169,955 | Full links, an upgrade, hedges | None |
| `three` | 583385 | 9 | 15,647 | Bulk that fills the links | 518 |
| `wide` | 583383 | 9 | 20,059 | Full links, a destroyed catalog | 491 |
| `racks` | 583496 | 12 | 19,202 | Grey faults, an override | None |

| Broken | How |
|---|---|
| 6, 9, 112 | One stalled download differed from its object. [See below.](#stalled-downloads-that-are-cut-short) |
| 7, 11, 69 | Once, the rule against held-back gets was broken by outliers. The medians were 107 ms beside stalled streams, and 109 ms on another connection. |
| 74, 75 | Once, only 112 of 127 streams had begun in time. |
| 85 | An empty chunked PUT got 411. That is the documented refusal of an empty PUT over bytes, which the judge did not excuse. |
| 172 | After the restore, one flush did not reach a follower in time. It is not traced. |
| 491 | After a recovery, 200 writes took over 45 s. In the last 50 s, 95 succeeded and 136 timed out. Nothing was lost. |
| 518 | Beside full links and nodes that stutter, the median small get took 158 ms, against a limit of 100. It took 16 to 27 ms on `crowded` and `zones`. |

Overloaded cores are the likely cause of all but the first and 85, but none was repeated on quiet ones.

## Stalled downloads that are cut short

150 HTTP clients stop reading for 12 s, at a front whose `timeout` is 10 s. Some then get under 200 KB of their 16 MiB, and the connection closes short of its `Content-Length`.

| Build | Layout | Cut |
|---|---|---|
| `290f9948` | `three` | 9 of 40 |
| `290f9948` | `zones` | 2 of 3 |
| `fb6e23aa` | `three` | 14 of 40 |

The two repeats on `290f9948` (seeds 583672 and 583705) are not in the counts above. They also broke 7, 11, 69, 74, 75, 172 and 174 by slowness, and 85 by one live upload that failed, which is not traced.

The cut is no new bug. The first sighting's check could not tell a short answer from a wrong one, which is why it counts against 6 and 9. It now can, and in the 43 repeats on `290f9948` every byte was right.

The front's log, at `debug`, says only that the body failed. One guess, which is not tested: hyper stops polling a body while `Download::next` is waiting. That call's clock then runs through the stall.
It would take a slow cluster to be waiting just then. The bug has no expected failure yet. `--faults stalled-http-clients` shows it on busy cores.

## The latest changes

| What was tried | Result |
|---|---|
| `cp` was killed within its parts, beside a dying node, a twin, a changed source and power cuts | Each left one whole version, and each repeat gave the source. |
| Bulk filled links of 50 Mbit/s, on three layouts | No upload failed. On an earlier debug build, beside nodes that stutter, one failed and 23 were unfinished. |
| Disks froze beside a full link, with a timeout of 2 s | A put of 4 KiB took 12 s to fail, which `c15d2721` mended. One of 1 MiB still does (X64). |
| A mount had 3,500 files open, which were replaced and read 330 s later | All gave their old bytes. |
| 254 writers to a mount forked, from threads too, and about half were killed | Each file was whole, or stayed as it was. |

## A second reading

The product's changes from `fb6e23aa` to `290f9948` showed no loss, wrong answer or hang, apart from that small put's timeout. The keeper's `repair.rs` has not changed since `6e69178b`.
Its `group_repair.rs` and `ended_moves.rs` have. They retire a group's leavers only at the epoch whose move has ended, as before.

| Changed test | Verdict |
|---|---|
| `a_small_disk_gets_a_small_share_and_does_not_fill` | **Laxer.** It writes one object at a time, so nothing checks the share under concurrent writes. Its new check of groups is stricter. |
| The simulator's last deletes | **Laxer, narrowly.** One that took over 5 s and got `KeyExpired` is sent again. That answer is allowed (X11). |
| `uploads-time-out-on-full-links.py` | Deleted with its bug. CI has only unit tests in its place, and older clients still time out. |
| `short-upload-starts-again.py` | Replaced by a test that is as strict. |
| `cp`'s quota; the simulator's fixed seeds; the mutants' runner | Stricter. A mutant's seed must now pass without it. |
| Go's slow gateways | As strict. The gateway is now slow in its trials too, but only pings may cast doubt on it. |
| Full slots, a paused download, a restore after overwrites, the benchmark's parts | As strict. Only their scenes changed. |
| The fuzzer of TLS streams | Slightly laxer. It skips inputs that use up the allowance of empty records, whose limit has unit tests. |

**Topic:** Testing and measuring. A check must tell a short answer from a wrong one, and a bug needs a control on the earlier build.
