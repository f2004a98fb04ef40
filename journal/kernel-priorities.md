# Small work first in the kernel

Beside bulk, a small operation's p99 is mostly a wait for a core. It wakes six to ten threads in turn, and each may
find every core in the middle of a bulk thread's turn of some milliseconds.

One release build had a switch for each option. The options ran in random order, three times each, on Linux 6.18.
`farm-mix` and `farm-peak` had ten cores, eight of them for the servers, with data in memory. `flood` had six for the servers.
Each option after the second also has the second's short turns.

| p99 in ms: get; put | `farm-mix` | `farm-peak` | Bulk gets delivered in `flood` |
|---|---|---|---|
| No change | 4.7 5.0 4.8; 6.2 7.1 7.2 | 20 18 17; 24 21 19 | 97 99 99% |
| Turns of 100 us for every server thread | 4.3 3.7 4.3; 6.6 5.3 6.2 | 14 23 11; 18 27 15 | 98 98 99% |
| **Storage's bulk threads are `SCHED_BATCH`** | 4.2 3.7 4.2; 5.7 5.3 6.1 | 15 12 17; 19 14 21 | 99 98 99% |
| They are also nice 10 | 3.4 4.3 3.6; 4.9 6.4 5.1 | 7 15 11; 9 19 13 | 94 **75** 103% |
| They are `SCHED_IDLE` | 3.2 3.7 3.7; 4.9 5.1 5.4 | 10 30 32; 11 35 34 | **8 7 6%** |

Bulk must keep 95% of what it offers under a flood of small operations, which rules out the last two. The idle class
also made the peak worse in two runs of three, perhaps because a starved thread held a lock that small requests need.

The chosen option gives 0.87 of the get's p99 in `farm-mix`, and 0.80 of the put's, by the medians. It takes no share of
the cores from anybody, so a busy neighbour cannot starve bulk either. Its ranges overlap those of short turns alone. It was
kept because it is the only part that a kernel before 6.12 obeys. No such kernel was at hand to run it on.

**Topic:** Speed. Servers ask for short turns on a core, and bulk threads interrupt nobody.
