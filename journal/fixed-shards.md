# A shard's members are fixed, and keys move only to a place that is empty

The roster and the cluster map name each shard's members, and both `generate` and the keeper refuse
a roster that gives a shard others. A move of a key range is refused if its destination has rows
where the new ones would go.

**Status:** decided in the second version, and still in force. It widens the refusal in
[calling off a move](calling-off-a-move.md).

## Members

The roster had only addresses, and an address may change, so the keeper could not tell a member that
had moved from a new one. An auditor renumbered shards, deleted one from the middle, and gave one
all new members. Each was accepted, and took 17 to 35 of 50 objects out of service. Growing a shard
from three members to five was accepted too, and did nothing until the next restart, which then
failed.

| Option | Verdict |
|---|---|
| Refuse a roster that keeps no majority of a shard's addresses | It allows three members to become five, and forbids moving all the disks to new machines. |
| Let a shard's members change, by Raft's joint consensus | [The rule for rejoining](rejoin-term.md) assumes a fixed set. |
| **Compare the members' names** | They are what each member's folder already records. One rule covers all four mistakes. |

A restore may use other members, so `generate` has `--new-catalog`. The keeper needs no such flag,
because a restore writes the map's shards anew.

## Destinations

The auditor removed a shard, deleted some objects, and added the shard again on copies of its old
folders. The move added its rows to the old ones, and two deleted objects existed again. The check
that we had looked only for the record of a move that had been called off. It stood for the cause
that we had thought of, and not for what matters, which is whether there are rows.

We could have had the move clear its destination. But a shard with unexpected rows may hold
somebody's only copy of them, so it is refused, and the report says why. A shard that owns no range
must have no rows at all. Otherwise it could take one range, and then be unable to take another.

We chose both by argument, and built nothing else.

**Topic:** The catalog. Old rows had brought deleted objects back.
