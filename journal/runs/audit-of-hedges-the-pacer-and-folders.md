# The audit of hedges, lines, the pacer, stems and folders

No read was stale or corrupt, and no saved object was lost, in any run that is listed here. Two things were wrong: `mount` could save a killed writer's half of a file, which is mended,
and **on full links with faults, large uploads starve and time out since the pacer came.** [The archive's first trial](first-trial-of-the-archive.md) has a page of its own.

All ran on one machine of 32 cores, at a load of 100 to 900. So only the order of things is evidence, and no time is. The promises' rig last ran on `651b476b`.

## The promises' rig

| Build | Layout | Faults | Broken |
|---|---|---|---|
| `508b3b3f`, debug, with the Python client from before hedges | `copies` | 32, with a destroyed catalog and every story | 7, 11 and 69; 100 |
| `d9dd4571`, debug | `coded` | 21 | 172 and 174 |
| `651b476b`, release | `copies` | 19, with a destroyed catalog and an override in a move | None, of the 222 that it checked |

Together, 302 promises held, 6 were broken, and 198 were not checked. Each run dealt only chosen kinds of faults, for two to six minutes.

| Broken | How |
|---|---|
| 7, 11, 69 | Once, gets beside 127 stalled streams took 238 ms, and 57 ms on another connection. Starved cores are the likely cause, but that is not proven. |
| 100 | Collection was not held after a shard went back. The scene's 20 names shared a stem, so probably none was in that shard. They are now spread, and it held in both later runs. |
| 172, 174 | One follower waited 12 s for a flush. The rig's own client had chosen a gateway that was cut off from storage three times running, and that took up to 8 s to refuse. |

The rig now destroys the catalog after three old storage disks, which fails before `36d83d1a`. It no longer excuses a write that an override has lost.

## Overlapping faults

A second rig, with a judge of its own, ran `keelhaul bench` on busy names for a minute a round. Up to three faults overlapped: kills, pauses, power cuts, cuts in one direction,
loss, stutter, and slow, hung, old and empty disks. The cluster had eight storage nodes, three gateways and two shards.

| Build | Links | Rounds | Faults | Attempts | Wrong | Failed or unfinished |
|---|---|---|---|---|---|---|
| `d9dd4571`, five members | Free | 2 | 45 | 75,063 | 0 | 0 |
| `d9dd4571` | Full | 2 | 48 | 37,429 | 0 | 0 |
| `651b476b` | Full | 3 | 78 | 57,055 | 0 | 58 |

One earlier run, at `508b3b3f`, gave no status for 120 s. Its 23 nodes had only a small share of the cores, and members were held up for a second at a time. The same seed passed
at `d9dd4571` with a larger share, so it is put down to that, but is not traced.

### Uploads starve on full links

*Full* means that each gateway's link carried 50 Mbit/s with a queue of 100 ms, and that uploads and downloads of 4 MB never rested. Two builds then ran side by side, with the same two seeds:

| In each round | `d9dd4571`, debug, with no pacer | `651b476b`, release |
|---|---|---|
| Median small get | 800 and 910 ms | 40 and 40 ms |
| Uploads of over 300 KB that were saved | 61 and 79 | 29 and 30 |
| Those that failed or did not end | 2 and 0 | 18 and 17 |
| Downloads of 4 MB | 15 and 16 | 14 and 23 |

So small calls gained twentyfold, and uploads lost half. Most of those that failed had timed out waiting for credit or for their commit, with an unknown outcome.
The cause is not traced. Other changes lie between the builds, and starved cores may look like a queue to the pacer.

It needs no fault: in one round with none, five uploads timed out waiting for their commit. **It is open.** The pacer's author's build with the changes of `82cf2938` and `3a4bf655`
did no better on those seeds, as the load fell to 80: 33 and 39 uploads were saved, and 19 and 13 were not. It has no expected failure. Three smaller scenes on one shaped loopback
failed no upload, though one of them saved 27 where the older build saved 53.

## Folders, events, stems and copies

These ran on their authors' builds just before they landed. The first two ran again at `508b3b3f`.

| What was tried | Result |
|---|---|
| Over 80 scripts under `run` and `mount`, beside a local disk: redirection, forks, `mmap`, `cp -r`, `rsync`, `tar`, and ffmpeg's MP4, MOV, HLS and DASH | As on the disk, or refused, but for what follows. |
| Full spools, signals, lost gateways, odd names and bad arguments | Each had a clear error, and left the old object and no mount. |
| Two mounts, with three writers and four readers, while gateways, leaders, storage nodes and mounts were killed | None of 3,368 calls was stale or torn. |
| `notify` through kills, a paused rival, a failing receiver and an added shard | None of 7,649 events was missing or out of order. It also outlasted an expired cursor and a recovery. |
| 766 lists of odd names with five values of `--together`, during moves and after a recovery | All matched a sorted set. |
| 19 interrupted copies, with sources, drafts and options changed meanwhile | All gave the source as it then was. An upload that was killed after 105 of 143 MiB still sent 96 to 128 MiB again. |

- Under `run`, a job that exited with 0 saved the half file of a writer that had been killed. It now fails.
- Under `mount`, 3 of 40 killed writers replaced the old file, when their shell closed it in the same moment. `f038caa7` mends that, and its author then saw none in 120.
- Under `mount`, a program that fails and still closes its file does save it (X62). Python does so after any exception.

**Topic:** Testing and measuring. Judge a pacer by the uploads that fail, and not only by the small calls that it speeds up.
