# A storage node's records have a table at the front, and no log to replay

Small chunks, and the lists of large chunks' blocks, are kept in *segment* files. Each segment has a
table of its contents at the front, with a fixed place and a checksum for each entry. So a restart
reads only the tables, a damaged entry costs only one chunk, and a delete needs no free space.

**Status:** decided in the first version, and still in force. A node now also [starts if a table is
unreadable](unreadable-sectors.md), which it did not then. The set-up is that of [the entry on the
disk's layout](storage-layout.md).

## Why not a log

We began by designing an ordinary log: records end to end, a *tombstone* record for each delete, and
*hint* files that summarise the log for a quick restart. Each part needed a fix. Damage in the
middle of a log looks like its end. A tombstone needs space on a full disk, and must outlive every
older copy of its record. A hint file repeats the log, and deletes make it stale. We did not build
it.

## The table

A segment has 64-byte entries growing up from its front, and records growing down from its
end. Each entry has a fixed place and its own CRC:

- A restart reads only tables. **Two million 100-byte chunks: 1.5 s** (one run).
- No entry marks the end, so a damaged one costs one chunk.
- Each entry says how many entries were durable when it was written. Records past the highest such
  count may be torn: they are read and checked, and dropped if bad. A bad record before that count
  is damage.
- A delete sets four bytes in place, and needs no space.

The price is a second write in each commit, and a sync for each segment that a delete touches. It
also assumes that a power cut does not harm bytes beside those being written.

Segments are filled with zeros ahead of time by another thread, so that a commit's sync has no
metadata to write. On a journalling filesystem that keeps it from waiting for the journal, which
waits for bulk data. **We could not test that here,** as the disk has no journal. With the filling
turned off, 4 KiB puts ran at 55, 27 and 15 thousand a second against 56, 60 and 35 thousand, at the
same CPU (29 to 36 us against 32 to 35). It writes small chunks' bytes twice, so it should be
measured again on a quiet disk of each kind.

## Limits

- A damaged entry is found by the *scrubber*, which reads all of a node's data periodically, while
  the node runs. If a restart comes first, the chunk is simply missing, which [repair](repair.md)
  notices.
- Marks of damage are not kept across a restart. Reads and the scrubber find the damage again.

**Topic:** Storing bytes. In a log, damage looks like the end, and a delete needs space.
