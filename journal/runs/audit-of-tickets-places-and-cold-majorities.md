# The audit of tickets, places and cold majorities

The changes since `5bd4df9f` brought 26 promises, 465 to 490, and five new exceptions. Someone who wrote none of them ran
[the rig](../../testing/audit/promise-check/README.md), and read the documents and the tests that had changed. **No saved object or kept version
was found lost, and no read stale or corrupt.** Builds and test suites shared the 32 cores, at a load of 100 to 1,260, so these runs say little about availability.

## The runs

A release build of `eeab82ab`, with the Python library of `5bd4df9f`. The faults were chosen for what had changed.

| Layout | Seeds | Faults | Attempts | Held | Broken | Not checked |
|---|---|---|---|---|---|---|
| `three` | 710301, 710310 | 66 | 257,505 | 319 | 7, 11, 69, 83, 85, 111, 158, 172, 173, 174, 177, 182 | 152 |
| `coded` | 710302, 710330 | 58 | 201,010 | 229 | 84, 85, 86, 158, 182 | 249 |
| `copies` | 710350 | 1 | | 8 | | 475 |
| All | | 125 | 458,515 | 325 | 14 | 144 |

A second rig, with its own judge, overlapped up to three faults, grey ones too. From seed 710400 it dealt 119 over 228,393 attempts, and found no wrong answer.
It still failed, since 1,628 calls of its last two rounds were unfinished 10 s after their end. In the worse round that was a queue: every kind of call took
about a second, calls were still succeeding, and none that was under way was over 2 s old.

A debug build of `667b6be8`, which has the ranges' terms and the numbers of undos, then ran on `copies` (seeds 710360 and 710370), at a load of 550 to 1,100, until it was stopped. Its 21 faults
and scenes met 223,655 attempts. Many promises of availability broke, and so did 90, 96 and 135, by time limits. The judge also called one version "made by no write" (2, 3, 46).
Two copies with no key, both of unknown outcome, had been sent to that name, and their sources' sizes explain both that version and the one before. The judge matches such copies greedily,
and the first copy fitted either. That false alarm is not mended. Later commits were not run at all.

## Each broken promise

| Promise | What was seen | Cause |
|---|---|---|
| 173 | A follower got `UploadAborted`, and the PUT that it followed got 200. | **A new bug.** The body was chunked and empty. The front gives such a live upload up, and saves it by a plain conditional put. |
| 182 | Five requests, all answered `Unavailable`, were in neither the log nor a gap. | **A bug.** A crash's gap ended 2.6 s too soon, where a batch began that the same gateway saved later, with a clock 240 s slow. |
| 182 | About 900 more. | The rig. It took a gateway's clock from the greeting, which corrects a slow one, and the log does not. With the records' clocks put right, they were all in gaps. It now subtracts `skipped_ms`. |
| 158 | `undo -r` was refused beside a gateway with a wrong clock. | X33, as in the last audit. |
| 7, 11, 69, 83, 85, 111, 172 to 174, 177 | Thousands of calls timed out during two faults of `three`. | Probably want of CPU. In the same 30 s, writes fell fivefold or more in both clusters, which share only the machine. The first case of each came in those minutes. |
| 84 | One reading of the access log timed out. | The same minutes. |
| 85, 86 | Beside a gateway that lacked a shard, 4 of 120 commands with a timeout of 5 s failed. | Not traced. The load was over 1,000, and 10 failed in a second run at about 600. It needs a quiet machine. |

Both bugs have since been mended. A chunked live PUT begins with its first byte, and a gateway dates its log by the storage nodes' clocks if its own is behind.

The override of the root could not set its scene at that load, and held in a second run. A short run of `three` (710380), meant to try the rig's new reading
of clocks, drew no gateway's clock, so that change is untried. It broke 85, 90 and 111, and lacked 36 records of the access log from just before a kill of all nodes (182), which was not traced.

## What the rig gained

- Two power cuts beside dead members, after which a bare majority must serve. It did, all ten times.
- A bare majority with one old disk, whose other members may have been cut off. The load's judge found no stale answer.
- The long outage of the root now kills a gateway and a storage node too. The other shard served for all two minutes.
- Commits whose chunks are only on nodes that are then removed. None was saved. But the gateway had probably given them up by then, so
  this has not been seen to reach the question that it asks the storage nodes.
- Checks that a public ACL is refused, and that metrics name no bucket to a stranger.

None of these has been seen to fail with a planted defect. The rig sends no ticket, grows no shard, and does not kill a shard of a mirror's source alone:
of the new promises, only 465 to 467, 470 and 472 were checked.

## Pages that promise less than at `5bd4df9f`

| Page | What it no longer promises |
|---|---|
| `SECURITY.md` (S-6), O-79 | That a gateway which missed a failed revocation stops within 100 s (X57). |
| `SECURITY.md` (S-17), guide/s3 | That a URL's expiry cuts its downloads (X60), and that a front takes only TLS 1.3. The first page still promised both, and was corrected. |
| spec/guarantees, guide/limits, runbooks | That an island without the root stops (X58). That a bare majority takes a revocation with no storage nodes (X59). |
| guide/s3 | The bucket ACL `public-read`. Writes of the SDK for C++ without redirects, and some of its retries (X61). An empty chunked PUT over an object. The parts of a very uneven object. |
| guide/live | That a front exits within 12.5 s of its drain. |
| operate/deployment | Nodes of under 80 MiB. That `restart` waits for full health. |
| `README.md` | Nothing, but its list of known issues is shorter than the fixes explain. Ten entries moved to guide/limits, and the untraced ones to [the journal](untraced-sightings.md). |

## The tests that changed

Every test that lost lines up to `667b6be8` was read as a diff, but for the simulator's new model, whose judges replace the checker's tests of versions. These are laxer:

| Test | How |
|---|---|
| `p1_b_dead_nodes_are_not_let_go_while_a_gateway_may_be_about_to_commit_what_they_hold` | It now asserts the opposite, by design. What made that safe is tested only in parts. |
| `s_6_a_gateway_stops_serving_without_the_root_or_without_half_of_the_storage`, and the simulator's `may_serve_alone` | They follow X57 and X58. |
| `p1_h_with_two_domains_down_a_warm_leader_serves_reads_and_the_map_and_confirms_nothing` | It follows X59. |
| The shard simulator's `check_full` | It also excuses a member that has not caught up, as the new rule does. |
| `v_kept_versions_outlast_faults_and_all_others_are_freed` | Each seed had to undo something, and its successor asked only for a put. Its author then had it ask for undos and removals over all its seeds. No ordinary client runs beside it any more. |
| `test_shared_ids.py` | Stricter for resends, which must now succeed with no effect. It accepts X61, and the race of two copies for one key has gone with that key. |

The rest are as strict, or stricter. The tests of pledges and of a mirror's rests went with those mechanisms, and their successors assert what they protected.
The tests of memory were scaled to the new floors. One of them, in `scale`, now starts 128 nodes, which can starve whatever runs beside it.

## The audit before this one

In a release build of `b60a6265`, on overloaded cores (a load of about 185 on 32), 158 faults and scenes met 600,868 attempts. Every layout had
some minutes of faults, the stories, and a share of the recoveries. `three` had a restore. In those
records no read was stale or corrupt, and no saved object or kept version was lost.

| Layout | Seed | Faults | Attempts | Held | Broken | Not checked |
|---|---|---|---|---|---|---|
| `three` | 525817 | 23 | 162,048 | 310 | 7, 11, 69 | 144 |
| `copies` | 525818 | 49 | 180,659 | 312 | 7, 11, 69 | 142 |
| `coded` | 525819 | 49 | 138,106 | 314 | 158, 172, 174 | 140 |
| `wide` | 525820 | 37 | 120,055 | 331 | | 126 |
| All | | 158 | 600,868 | 383 | 6 | 68 |

| Broken | How |
|---|---|
| 158 | Beside a gateway whose clock was 240 s wrong, `undo -r --since` was refused (X33). |
| 172, 174 | One follower lacked a flush after 12 s. It may have waited at a paused gateway, but that is not proven. |
| 7, 11, 69 | Twice, gets beside stalled streams took over five times as long, while blocks with credit still came. Busy cores may be the cause. |
