# A second reading of the Raft catalog

A second reading of the new catalog led to three changes. Each write to a member's log now carries a number, which is copied to a second file once the write is
synced. A log that ends before that number is damaged, and not merely torn. A caller also names the shard that it wants when it connects, and a restore keeps each
object's age. The reading found nothing wrong in the rules.

## The end of the log

raft-engine takes any bad batch in its last file for a write that a power cut tore, and drops it with all that follows: up to 8 MB. The test of damaged logs
accepted that, since it asked only for the state after *some* earlier write. When it asked for every write, the first flipped bit lost them all. A lone member
then served without them. In a larger shard the member came back as one with an old disk, of which a shard bears only one, and not as one that knows of its loss.

| Option | |
|---|---|
| raft-engine's strict recovery mode | Every torn write would count as damage, so a power cut of the whole shard could discard every disk. |
| Look for a good batch after the bad one | It needs the library's private format, and cannot judge the last batch. |
| Sync a second file with each write | Exact, but it doubles the syncs of a commit. |
| **Write that file after the sync, and do not sync it** | One more system call for each sync. After a crash of the process it is exact. After a power cut it is as old as the kernel's last write-back, which only weakens the check. |

The new test also found that one flipped bit, which marks a batch as compressed, counted as a passing fault, so the member would have tried again for ever.

## A sector that cannot be read

A failed read ended a member's run, and the next run met the same sector. Each start cost the shard an election. Taking every failed read for damage would be simpler, but a
fault that all members share for a moment could then discard every disk. So it counts only if the same read fails in two runs, and the member has served in both.

## An address that passes to another shard

A range's guard protects it from a wrong route, but the root's own records have no range, and an absent guard reads as epoch 0. A gateway keeps the root's addresses
from its config for ever. With a member of another shard at one of them, it was told that every bucket was missing. Checking each response's shard would be too late
for a command, so the shard's number is in the HELLO, and the member refuses the connection.

## Ages after a restore

Every age started again, which is safe, but kept objects under a month's expiry rule for up to another month. A backup now has each object's age, and a restored range's
time starts late enough to hold them all. The time between the backup and the restore is not counted, since only a wall clock could tell it.

## What we suspected wrongly

A scan across deleted keys does not block a member, since spans are read on threads that may block. After three million keys were written and deleted, a scan of the
empty span took 74 to 103 ms, four times over, and no batch of a thousand changes took more than 31 ms to apply (one run, in a test build on a busy machine).

## Tests that had become weaker

- When Raft got [a thread of its own](shard-threads.md), the pause in the behaviour tests stopped only a member's clients. Its votes and heartbeats went on.
- The test of a vote against a dead witness's log never got its member past the fence, so it never reached the rule that it was named for.
- The test of a paused member ignored the answer to its comparison, and that of a lone damaged store took any timeout for the damage.
