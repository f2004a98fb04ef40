# A get is answered from before the writes that are not confirmed

A leader keeps what each of its unconfirmed entries has replaced, and a get of such a name is given the earlier record at once. It used to be
withheld, and repeated through the log. On long links that takes a tenth off the p99 of gets.

**Status:** in force. [The chapter](../docs/design/catalog.md#what-waits-for-a-note) has the rule. [Long round trips](long-round-trips.md) describes the rig.

## The problem

A write commits and is noted side by side, and the note is often the later. No client may see the write between the two. On the farm a few names
have most of the puts and most of the gets, so with round trips of 19 ms, 13% of reads met such a write. Each then took five or six round trips in all, and those were the p99.

## The options

Three alternating runs each, in ms. The second row is of another series, on `acbad161`, whose own first row was 69 to 75, and 218 to 229.

| | Get, p50 | Get, p99 |
|---|---|---|
| Withhold, and repeat | 70.7, 71.2, 72.2 | 204, 211, 211 |
| Hold a small batch at the leader until the note is in, for up to 60 ms | 71 to 73 | 185 to 186 |
| **Answer from before the write** | 67.1, 67.1, 66.6 | 196, 193, 189 |

The two do alike at the p99, and we did not run them side by side. Holding is a fifth of the code. But it keeps one of a gateway's two batches of reads, so other names wait too, and it needs a limit on the batch and a timer.

Two ways to get the earlier value were not built. A read of the store as each entry is applied could wait for the disk on Raft's thread. A snapshot of the store for each entry would change both engines.
The rules have nearly always read the key that they write, so the value is in memory already. If it is not, the read is withheld as before.

## Why it is linearizable

The read gets all its keys as of the last settled entry. Every later entry is this leader's, and has been neither answered nor shown. So its write may be placed after the read. Each exception ends that:

| No read goes back past | Because |
|---|---|
| Another leader's entry | That leader may have confirmed and answered it. |
| An entry with a command that needs no note | It is answered sooner. |
| An entry that changes spans, or the shard's history | What those replace is not kept. |
| A step of the shard's clock | A replaced version's grace is counted from its write's reading of that clock. The reader would get less than all of it. |

- **A caller must ask for it.** One that waits for a name is told of a write as it is applied. If it then read the earlier value, it would not be told again.
- **The keys that no unconfirmed entry has written come from the store,** which may have been read just before an entry was applied and settled. So the store must have had the settled entry before the read began.
- No timer decides anything. Each limit only falls back to the repeat.

## What it costs

Three lookups in hash tables for each key that a leader writes, and at most 4 MiB. While witnesses are down, a get of a name with a stuck write may be answered for up to a second, where it used to wait.
One test asserted that wait. It now asserts that the version is not shown, and that the get does wait after a failover.

**Topic:** The catalog. What nobody has heard of has not happened, so a reader need not wait for it.
