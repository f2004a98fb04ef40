# A catalog member trusts RocksDB and raft-engine only for checksums and recovery

A member keeps its keys in RocksDB and its Raft log in raft-engine. It relies on both to checksum
what they read, and to come back after a crash as they were after some earlier write. It does not
rely on their kinds of error, on raft-engine's recovery of an empty log, or on RocksDB to check a
file that it ingests. `crates/shard/src/disk/tests.rs` holds both libraries to this, so run it
before taking a new version of either.

**Status:** decided in the second version, and still in force. Two of the things under "What
remains" have since been mended: [the damaged end of a log](damaged-log-end.md) and [the unreadable
sector](catalog-read-errors.md).

The traps were found by reading the sources of raft-engine 0.4.2 and RocksDB 11.8 beside our code.

## What we rely on

- **Damage is noticed, or looks like an old disk.** The tests flip bits in every file of a store and
  of a log, and cut each file short. The result is always an error of the kind `Damaged`, or the
  exact state after an earlier write. [The rules for rejoining](rejoin-term.md) make the second
  safe.
- **A read from RocksDB's "persisted" tier skips the memtables.** That is how a member learns how
  far it may trim its log.
- **A failed flush or compaction fails a later write.** The logical clock writes once a second, so
  an idle member notices too.

## What we guard against

| Trap | What it would have done | Guard |
|---|---|---|
| raft-engine recovers groups of files in parallel. A group that ends with no entries does not cut off the entries of the groups before it. | Entries that had been cleared when the member took a copy of another's store came back at the next start, under the wrong term. | The last trimmed entry stays in the log. At each start, the last entry must match the stored terms. |
| raft-engine reports a lock that it cannot take as `Other`, and RocksDB reports a write that was stopped by a full disk as `Incomplete`. | Both counted as damage, so a good disk's files were set aside, and the member started empty. | Only errors that name corruption, a bad argument or a missing file count. A member waits for its old files to close before it opens or moves them. |
| raft-engine syncs two files when it is dropped, and panics if a sync fails. | The second panic aborted the process. | `disk/log_files.rs` skips those syncs. |
| RocksDB ingests a table without reading its rows. | One bad file in the log would have made every member set its disk aside. | The leader ingests and reads the file in a scratch database before it proposes it. |
| Ingested files bypass the memtable. | The target of a move never flushed, so its log grew by the size of the range. | A flush after each 32 MiB. |
| A read from the cache alone can give an empty value for a key that is on the disk. | A wrong answer. | An empty value is read again from the disk. |

## What remains

- **raft-engine cuts off its last file at the first bad batch**, and cannot tell a flipped bit there
  from a torn write. With three or five members that is an old disk. A shard of one member silently
  loses the writes after that batch.
- **The scrub, a member's periodic reading of its store, reads only rows, and reads through the
  caches.** Damage to the log, RocksDB's list of its files, an index or a cached block is found at
  the next start, or by a member that receives a copy.
- **A sector that cannot be read counts as a transient failure.** The member starts again each time
  that it meets the sector, until an operator empties its folder.
- **A write that RocksDB delays blocks the task that drives Raft.** The other members then elect a
  leader without it.
- **raft-engine copies live entries out of old files** once the log passes 64 MiB, so a member that
  is away makes the others write their logs twice.
- **raft-engine keeps the last block that each thread read**, under its file number and offset,
  whichever log it came from. A log that replaces a damaged one would need a block of the same place
  and length to be confused by it.
- **`protobuf` 2.28 gets no more fixes, and has an advisory** for a stack overflow on nested groups. We
  parse members' messages with prost instead, so it reads only a member's own log. It cannot leave the
  build: raft-rs 0.7.0 and raft-engine 0.4.2, the latest of each, need it even with `prost-codec`. We
  had assumed that the overflow could be reached, and it could not. A message of 500,000 nested groups
  was refused at the second, since in 2.28 `skip_group` does not call itself.

**Topic:** The catalog. We guard against six traps in them.
