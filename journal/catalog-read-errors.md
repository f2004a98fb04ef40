# A read that fails twice marks a catalog member's disk as damaged

A catalog member restarts itself when a read of its disk fails. It counts its disk as damaged only
if the same read fails in two runs, and it has served in both.

**Status:** decided in the second version, and still in force. [Storage
nodes](unreadable-sectors.md) have a rule of their own.

## Why

Every failed read used to count as transient. So a sector that could not be read ended a member's
run, and the next run met the same sector. Each start cost the shard [an election](rejoin-term.md).

Taking every failed read for damage would be simpler. But a member discards a damaged disk, so a
fault that all members share for a moment could then discard every disk of the shard.

**Topic:** The catalog. Counting the first failure could discard every disk of a shard.
