# The third fixes of 195dfb0a: what they cost, and what is not yet shown

## Cost

The method is that of [the first fixes](first-fixes-of-195dfb0a.md). Real disks and S3 were not timed.

| | `195dfb0a` | `629b3376` |
|---|---|---|
| `farm-mix`, get p99, ms | 4.22; 3.82; 4.16 | 3.68; 3.76; 3.49 |
| `farm-mix`, put p99, ms | 6.50; 6.11; 6.27 | 5.57; 5.70; 5.50 |
| A lone put's p99, ms | 3.09; 2.75; 3.10 | 3.02; 3.29; 3.13 |
| `small-get`, a second | 58,919; 80,404; 74,655 | 83,345; 83,646; 77,338 |
| `small-put`, a second | 23,014; 27,094; 26,926 | 25,154; 26,705; 25,878 |
| `bulk-get`, MB/s | 3,488; 3,599; 3,746 | 3,558; 3,628; 3,805 |
| `bulk-put`, MB/s | 1,558; 2,139; 2,420 | 1,863; 2,296; 2,482 |

The formats become catalog 4, shard 4 and storage 6, and the nodes' protocol 5. Backups stay at 3.

- Reads stop after 90 s without half of the storage nodes or of their domains, though a read needs only one copy.
- A disk that was away for over an hour keeps the cluster unhealthy until it has been read: a week for 16 TB, by default.
- A gateway's budget is 48 MiB smaller. So 64 MiB leaves 16, and 32 of 40 resting uploads then failed as busy, where 63 MiB carried all.
- Successions take up to 1/1024 of each disk.
- A write by AWS's SDK for C++ takes another commit, and [forked jobs can fail](../bugs/forked-jobs-of-the-sdk-for-cpp-get-500.md).
- HAProxy needs Lua.

## The reviews' scripts, on `3cb3b402`

Of the 256 for `195dfb0a`, 250 were right. One had no verdict, since it opens a folder that a killed member still holds; with a pause it was right.
Five showed their bugs: a recovery that leaves neither version, an inherited maintenance, a long copy through two restarts, and two of a
gateway's memory. Each has had a fix since.

Of the 137 older ones, none showed its bug, and 126 were right. Six [have been replaced](../replaced-reproductions.md). One types `6m`, which
is now refused, and one uses a token that a restore has withdrawn. Two lacked a program, and one ran out of time.

## The record of promises

In a release build of `3cb3b402`, on busy cores, 238 faults and scenes met 1,249,779 attempts. Every layout had
several minutes of faults, the stories, and a share of the recoveries. `three` and `wide` had a restore. In those
records no read was stale or corrupt, and no saved object or kept version was lost.

| Layout | Seeds | Faults | Attempts | Held | Broken | Not checked |
|---|---|---|---|---|---|---|
| `three` | 509499, 510663 | 46 | 276,976 | 339 | 173, 445 | 116 |
| `copies` | 509500, 510664 | 67 | 313,276 | 340 | 87, 158, 225 | 114 |
| `coded` | 509501, 510665 | 51 | 260,210 | 330 | | 127 |
| `wide` | 508900, 509502, 510666 | 74 | 399,317 | 345 | 445 | 111 |
| All | | 238 | 1,249,779 | 387 | 5 | 65 |

*Held* means as far as it was checked, and clears no [known issue](../../README.md#known-issues) or
[stated limit](../../docs/guide/limits.md). Seed 509501 also reported two refusals by a full shard, which were right. The rig now allows them.

| Broken | How |
|---|---|
| 445 | A root that was created twice denied its buckets. Outside the rig it also confirmed puts that were then lost, against 1, 51, 56 and 94. |
| 87 | After 90 s without the root, other shards' names failed too. |
| 225 | Beside a gateway whose clock was ahead, `undo` said that a name at rest had changed, against 48 and 116 too. |
| 158 | Beside a wrong clock, `undo --since` was refused (X33). |
| 173 | A live upload was cancelled, and was resumed and saved after its followers had been told otherwise (X35). |

## Mutants, on `3cb3b402`

The first 67 of 127 ran, and 66 were noticed. `best-asks-once` passed 1,000 seeds. The next, `requests-uncharged`, was stopped
unnoticed after about 300. [Both were traced later](two-surviving-mutants.md).

## Not yet shown

- 500 new seeds of the simulator passed on `685dec2c`, from 271090000. Later commits changed the shard and the keeper.
- Independent tests of the fixes found 19 problems. Nobody but their authors has tried the mends of those.
- The changes that restored the laxer checks have had no second reader. `write_until_followed` no longer covers a follow with no wait.
- The tests of late batches of a restore, of members on one machine, and several of the libraries' were not seen to fail.
- After storage nodes were drained and the catalog restored, an independent script that waits 15 s still finds neither version.
  The ordinary test waits for health, and passes.
- `keelhaul-fill` made a root that keepers took for one created twice. A list of witnesses in its history [did not make it serve](../bugs/filled-root-does-not-serve.md).
  It now marks its rows as inherited.

**Topic:** Testing and measuring.
