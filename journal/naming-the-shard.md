# A caller names the shard that it wants when it connects

The first frame of a connection to a catalog member, HELLO, carries the number of the shard that the
caller expects. A member of any other shard refuses the connection.

**Status:** decided in the second version, and still in force.

## The problem

An operator may give an old member's address to a member of another shard. Most records are safe
from that, since each request names its range of keys, and a shard checks that it owns the range.
But the root shard's own records, such as buckets, belong to no range, and a range of which a shard
has no record reads as being at epoch 0.

A gateway keeps the root shard's addresses from its config for ever. With a member of another shard
at one of them, it was told that every bucket was missing.

## The option that lost

Each response could have named its shard. For a write, that check would come too late.

**Topic:** The catalog. An address can pass to another shard.
