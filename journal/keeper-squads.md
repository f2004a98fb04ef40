# Watching 500 nodes with under 1% of a core

The leading keeper asked every storage node for its status once a second. With 500 idle nodes that took 3.5% of a core when it was first measured, and 7.0% on
the day of these figures (both keepers together, 10 s, one run each). The profile was flat: 41% kernel, and nothing of ours above 3%. A request that wakes a
cold process costs 70 to 140 us however little it says, so 1% buys about a hundred of them a second.

| Option | |
|---|---|
| Ask every 2.5 s, and without digests | Still 200 requests a second, and a paused node would take nearly all of the 5 s to notice. |
| Nodes push heartbeats | Halves the messages, and needs a second mechanism for the digests. |
| **Squads** | The keeper asks 16 nodes, and each asks up to 31 others. The same question, the same answers, the same period. |

Only squads were built. A deputy waits 300 ms and leaves out whoever is late; the keeper asks those itself, and so every node that was silent last time. So only
the keeper's own question can make a node dead, and a round still ends within 1.5 s. A cluster of 16 nodes or fewer has no deputies.

| | % of a core |
|---|---|
| Before | 7.0 |
| Squads, 8 s after the start | 5.6 |
| ... with quiet links closed after 20 s and not 60, and no planning while surveys only repeat; 28 s after the start | 0.85 |

**A wrong guess.** We expected the second row to be the last. But founding asks every node directly, as deputies have no map yet, and a link that is merely
open still costs about 0.1 ms a second. So `bench.crowd` now waits 30 s before it calls the cluster idle. The sweep opens those links too, once there is data, and
its rest now counts groups as well as chunks.

The price: a node that its deputy can reach, and the keeper cannot, counts as up.
