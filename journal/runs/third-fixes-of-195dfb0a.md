# The third fixes of 195dfb0a: what they cost, and what is not yet shown

## Cost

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
is now refused. Two lacked a program, one ran out of time, and one more had no verdict.

## Mutants, on `3cb3b402`

The first 67 of 127 ran, and 66 were noticed. `best-asks-once` passed 1,000 seeds. The next, `requests-uncharged`, was stopped
unnoticed after about 300. Neither has been traced.

## Not yet shown

- 500 new seeds of the simulator passed on `685dec2c`, from 271090000. Later commits changed the shard and the keeper.
- Independent tests of the fixes found 19 problems. Nobody but their authors has tried the mends of those.
- The changes that restored the laxer checks have had no second reader. `write_until_followed` no longer covers a follow with no wait.
- The tests of late batches of a restore, of members on one machine, and several of the libraries' were not seen to fail.
- After storage nodes were drained and the catalog restored, an independent script that waits 15 s still finds neither version.
  The ordinary test waits for health, and passes.

**Topic:** Testing and measuring.
