# One command, and one routine, put a change in force

Whatever every range must know is a part of one record, `Terms`. One rule takes it over, and one routine spreads it.

**Status:** in force.

## The problem

Seven commands each copied a fact to every range, and four loops sent them. Each loop treated moves in its own way.

| Loop | A range that has moved | A move whose mover has stopped | A shard that is down |
|---|---|---|---|
| Closing, versioning, feeds, expiry | Followed | Finished or thawed | The first failure dropped the other commands |
| Reopening | Half of a split was missed | Finished or thawed | Ignored |
| The audit's fence | Failed | Thawed only | The first failure dropped the other commands |
| Revocations | Followed | Waited until the deadline | Named |

And a revocation whose gateway died after the commit reached the other shards only when somebody revoked again.

## The options

| | |
|---|---|
| One number for all of a range's terms, which are always sent whole | Not built. The audit and revocations must work while storage nodes are down, and so use maps that are not confirmed. A bucket's terms must be confirmed. One number would need one commit in the root for both, and a new stored format. |
| **A number for each part, in one record** | Chosen. Guards and buckets' states are stored as before. A new kind of term is a field, and a line in the rule. |

A bucket's record now comes with each of its terms. So a change of versioning lifts a stale closure by itself, where it was refused and sent a second command, and a feed
and versioning that are added together take one round. The keeper's job for unfinished settings also spreads the latest revocation.

The fence of expiry is the one part that has no number from the root: each arrival raises it. An operator's rule changes only the map, so there is no one record to count in.
