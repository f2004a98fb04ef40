# A storage node trusts nothing that a failed sync covered

After a failed `fdatasync`, Linux marks the pages clean, so the next sync succeeds although the
bytes never reached the disk. A storage node therefore distrusts everything that the failed sync
covered, whatever later ones say. It is tested on a simulated disk that behaves in the same way.

**Status:** decided in the first version, and still in force. The terms *heap*, *segment*, *slot*
and *seal* are explained in [the entry on the disk's layout](storage-layout.md).

## The rules

- A segment that has failed is never added to again.
- A heap file that has failed is distrusted from the last good sync onwards. That fails the seal of
  every open chunk with a block there, not just the one that asked.
- A failed record may be on the disk all the same, so its heap slots are kept until a restart.
- Recovery syncs each segment, and drops it from the cache before it checks a last batch. Otherwise
  a process that was killed and restarted would report as durable bytes that only the cache has.
- Nobody syncs through a shared file descriptor, since each descriptor hears of a failure only once.

## How we know it recovers

The store runs on a simulated disk that tears writes at any byte, forgets unsynced names, and
reports success after a failed sync as Linux does. A property test mixes seals, deletes,
compactions, minimum epochs, errors, kills and power cuts (during recovery too), and checks each
restart against what was promised.

It passed 10,000 histories, and then a later run found a leak. When a large chunk's seal failed, its
retry succeeded, and a restart found both records, the blocks of the record that was discarded
stayed allocated until the next restart. Recovery now frees them, and 32,000 more histories passed.

To see whether the tests could fail, we removed ten safeguards one at a time. Six were caught. These
four were not: dropping the cache in recovery, deleting a duplicate record in recovery, removing a
failed compaction's output before a delete, and keeping a failed record's slots. Each needs three or
four rare events in a row, which 256 random histories do not find. Two tests now walk through those
sequences step by step, and all ten are caught.

**Topic:** Storing bytes. Linux reports success for the next one.
