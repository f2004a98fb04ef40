# A catalog member tells a damaged log from a torn one

Each write to a member's Raft log carries a number, which is copied to a second file once the write
has been synced. A log that ends before that number has lost synced writes, so it is damaged, and
not merely *torn* by a power cut in the middle of a write. The member then knows of its loss, and
does not serve as though it had none.

**Status:** decided in the second version, and still in force. It came of a second reading of [the
Raft catalog](catalog-on-raft.md), which found nothing wrong in the catalog's rules.

## The problem

raft-engine, the library that keeps the log, takes any bad batch in its last file for a torn write,
and drops it with all that follows: up to 8 MB. Our test of damaged logs accepted that, since it
asked only for the state after *some* earlier write. When it asked for every write, the first
flipped bit lost them all.

A shard of one member then served without them. In a larger shard, the member came back as if it had
[an old disk](rejoin-term.md). A shard is safe with only one of those at a time, whereas members
that know of their loss can at worst make it wait.

## The options

| Option | Verdict |
|---|---|
| raft-engine's strict recovery mode | Every torn write would count as damage, so a power cut of the whole shard could discard every disk. |
| Look for a good batch after the bad one | It needs the library's private format, and cannot judge the last batch. |
| Sync a second file with each write | Exact, but it doubles the syncs of a commit. |
| **Write that file after the sync, and do not sync it** | One more system call for each sync. After a crash of the process it is exact. After a power cut it is as old as the kernel's last write-back, which only weakens the check. |

The new test also found that one flipped bit, which marks a batch as compressed, counted as a
transient fault, so the member would have tried again for ever.

## What else that reading looked at

**A wrong guess.** We suspected that a scan across deleted keys would block a member. It does not,
since spans of keys are read on threads that may block. After three million keys were written and
deleted, a scan of the empty span took 74 to 103 ms in four tries, and no batch of a thousand
changes took more than 31 ms to apply (one run, in a test build on a busy machine).

**Tests that had become weaker:**

- When Raft got [a thread of its own](shard-threads.md), the tests' way of pausing a member stopped
  only its service to clients. Its votes and heartbeats went on.
- The test that a rejoining member compares a candidate's log with that of a witness which has since
  died never got its member as far as voting. So it never reached the rule that it was named for.
- The test of a paused member ignored the answer to its comparison, and that of a lone damaged store
  took any timeout for the damage.

**Topic:** The catalog. One flipped bit could silently drop 8 MB of writes.
