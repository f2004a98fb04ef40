# Repair goes by the idle time of each disk that it uses

A step of repair begins when the disk has no call under way and has lately been idle for a part of its time. Both the node
that fetches and its sources apply that. No step waits for longer than 16 of the disk's calls take.

**Status:** in force. [The rate](pacing-repair.md) stays, as a bound on the network and the cores.

## The problem

A rate in bytes fits one kind of disk. The quarter of 100 MB/s that repair always kept is 120 pieces a second, which is all
that a spinning disk can do, while an idle solid-state one could do ten times the whole. Sources were not paced at all.

## The options

| | Against it |
|---|---|
| A rate for each class of disk | It ignores the load, and the size of the pieces. |
| Backing off when clients' latency rises | It needs a baseline, and acts only after clients have suffered. |
| The kernel's idle priority | It depends on the I/O scheduler, and repair's writes share a thread and a sync with clients'. |
| Time with no call outstanding | A solid-state disk that always has one counts as busy, though it could do more. |

Only the last was built. The node already timed every call to notice a hung disk, so it costs a few additions. Its weakness is why
patience is counted in calls and not in milliseconds: a busy fast disk gives repair a step every few milliseconds, and a busy
spinning one a few a second.

Idle time that was not saved up at all would be lost between two looks of a timer that ticks each millisecond, so that much is kept.

**Topic:** Failure, repair and collection. One rate was too fast for a spinning disk, and too slow for an idle one.
