# Every reproduction of an earlier bug, against 0.2.0

Each bug that the reviews found came with a script that starts real nodes. They ran again, against a release build of `fb6e23aa`.
None showed lost data or a wrong answer. One showed a bug that was still open, and that has been mended.

Six ran at a time, on 16 cores for which 100 to 600 threads waited. That is unfair to a script that times something, so those that fell short
ran again, three at a time on eight cores of their own.

| Scripts | Right at once | Right on a second run | Right once adapted | Others |
|---|---|---|---|---|
| 27 for the bugs of `5bd4df9f` | 21 | 5 | | Java's download, below |
| 2 for recoveries, and 4 for zones | 2 | 4 | | |
| 256 for the bugs of `195dfb0a` | 240 | 6 | 9 | A gateway of 64 MiB peaks at 71. It did so in `5bd4df9f` too. |
| 137 older ones | 119 | | 7 | Nine were not judged, and two ran out of time, as in [`5bd4df9f`](fourth-fixes-of-195dfb0a.md). |

Of those nine, seven [have been replaced](../replaced-reproductions.md), one needs a build of `0924388`, and one only repeats an ordinary test.

## The bug

Java's download was reset if its limit for a key had been lowered, since its requests for a new key [were taken for a flood](../https-records.md).
With its usual limit, 139 GB came over one connection even before the mend.

## Right on a second run

| What it tests | On busy cores | The second time |
|---|---|---|
| Gets of sound shards' names beside a dead shard | 97% waited over 250 ms | None did. The worst took 111 ms. |
| The same without the root and a storage node, for two minutes | None was timely | All were, with a p99 of 61 ms |
| A power cut of all | Never normal, nor before the cut | Normal after 6 s, and no call failed |
| Short chunks beside a hung disk | No report | None |
| A mirror's rate | 38 objects a second | 561 |
| Bytes on disk for each byte, on three machines | 2.36 | 1.83 |
| The same for `cp -r` of segments | 1.64 | 1.55 |
| 6,000 paused uploads through a short outage | 43 timed out | All were saved |
| A paused HTTP download of a replaced version, with a `grace` of 4 s | It was cut, short of its `Content-Length`, in a run that took over 3 minutes | Whole, twice, on the same busy cores. The first was not traced. |
| 10,000 quotas, and then a revocation | Stopped after 25 minutes | Right after 21, on the same cores with the disks in memory |
| 380 lists at once, in a gateway of 256 MiB | One took over 100 s | At most 102 MiB, four times, on the same cores |
| Full members, a full index, repair beside a dead shard, and 5,000 idle followers | The scene took too long | Right |

The overheads show a cost of busy cores that is real: a stripe that is late is kept as copies.

## Right once adapted

A deliberate change keeps these from setting their scenes. Each was given the least change that sets it.
A second reader found the first twelve as strict, and the full gateway's slightly laxer. **The two that need `ef32bf44` prove little as they ran,** and one of them nothing.

| Scripts | Why | The change | Ordinary tests |
|---|---|---|---|
| Ten that publish a bucket | A bucket's ACL opens nothing now, and is refused. | They put a policy. | `test_public.py`, `test_withdrawals.py` and `test_headers.py`; `a_restore_widens_no_access_and_shortens_no_lock` |
| Two that empty a member's folder | They took every entry for a folder, and the level's floor is a file. | They remove files too. | `p1_h_two_old_disks_of_five_do_not_vouch_for_each_other`, `p1_c_a_refill_under_load_survives_a_crash_at_either_end` |
| An upload on a full gateway of 64 MiB, at which 18 more connections arrive | Only 11 fit now. The rest are refused as busy. | It goes on after a refusal. | `p5_g_long_uploads_go_on_and_resume_on_a_full_gateway` |
| A recovery that abandons two nodes | On busy cores a killed member still held its folder. | It only prints the processes first, so in effect it was run again. | |
| Two that upgrade from `ef32bf44` | That build was not at hand. | They upgrade from `5bd4df9f`. | `testing/system/upgrade` opens folders of both. |

## Growth

After growing from 16 shards to 32, the busiest took 1.2 times the mean. Beside 100 idle watchers a put took 0.9 times the CPU.

The script that lists small folders names its objects `job7/0000000003`, and is run with `--together 2`. Such a name has no stem, so it falls short, and
would have with the first trial of stems too. To give it one would move stored records, and [was weighed](../stems.md#figures).

`growth.py map --disks 10000` gave no figure on busy cores: the CPU of a change came out below zero.

## Again on `290f9948`

This is the last commit that changes the product. Up to 40 scripts ran at a time, on cores for which 400 to 1,300 threads waited, and time ran out.

| Scripts | Right at once | On a second run | Once adapted | Not run | Others |
|---|---|---|---|---|---|
| 27 for the bugs of `5bd4df9f` | 23 | 2 | | 2 | |
| 2 for recoveries, and 4 for zones | 2 | 1 | | 3 | |
| 256 for the bugs of `195dfb0a` | 235 | 9 | 5 | 4 | Two could not set their scenes. A mirror in 32 parts lagged too long, twice. |
| 137 older ones | 107 | 13 | 6 | 1 | Two could not set their scenes, and eight are not judged, as above. |

On nearly idle cores, the mirror's script and the two of the first row that had not run were then right. Others that were not right here were right on `fb6e23aa`, but for the gateway of 64 MiB. The scripts of growth did not run again. None of these first runs was traced:

- A live upload failed with "no such multipart upload" while six storage nodes were added. Its follower was told that it had not been saved.
- Two scripts that allow a read 2 or 3 s could not read their objects, though the status had none as lost.
- 8 of 80 forked puts got 500, which is what a retry by the SDK for C++ gets.
- 2 of 1,500 Go uploads timed out, and a flush was read 3.6 times for 40 followers.

**Topic:** Testing and measuring.
