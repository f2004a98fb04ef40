# Real keepers are measured beside stand-ins for ten thousand disks

A stand-in has its own address, certificate and links, and remembers its chunks without their bytes. The keeper places their groups itself. That showed five things which a padded map had hidden.

**Status:** in use, as `bench/fill/disks.py`. [The sizing guide](../docs/scale.md#ten-farms) has the figures.

## The problem

The map of 10,000 disks had been tried only with the keepers stopped, and three real nodes answering for all. Ten thousand real nodes do not fit on one machine, since each holds that map.

## What the first run showed

It had six cores, two keepers with two threads each, and one gateway.

| What happened | Why | What was done |
|---|---|---|
| The leader did nothing else for 54 s, and the other keeper then began the same work. | It made 153,000 coded groups in one plan, at a third of a millisecond each. | A plan makes 4,096 at most, and a large pool is topped up whenever it lacks so many. To plan on another thread would still have held every other change of the map up. |
| With 1,200 disks, one dead machine made 520 changes of the map, at nearly 30 a second. A node that is 64 behind reads the whole map. | A move whose leavers had been retired by another's change still made one of its own, for the few that had ended since. Each also looked at every group, twice. | It makes none. The moves that are under way are found once for each map, and a change's checks look only at the pages that differ. |
| Half of the reports said that the gateway did not answer. | After a probe it rested for 2 ms a node, which is 20 s, and a report waits for 5. A probe also sent 21 KB to every node and back. | It rests for a second at most, and sends large packets to 256 nodes in turn. |
| The lead changed four times in 15 s of repair. | Probably its renewals waited behind 9,000 handshakes. Both keepers also asked every node each second, because some were down. | `generate` gives a keeper a thread more for every 2,500 disks. Nodes that answer are asked again 1,024 at a time. |
| After a power cut, the keeper ran out of files. | It has two links to each disk, and the machine allowed 20,000. | Nothing. The systemd units allow a million. |

A sixth was reasoned, since the stand-ins share their copies of the map. After a power cut the root would have built 10,000 answers of 6 MB at once, and held each until it was sent. It now
gives storage nodes turns. It refuses with an answer and not a failure, because a failure has the caller probe every member. To queue the requests would do that too, from 100 ms on.

## The second run

With 9,600 disks, so that files would suffice, the leader kept its lead while it made the groups. Reports blamed the gateway only as the disks joined, and once in the repair. The dead machine made five changes of the map.

**But the lead still changed four times during the repair,** though each keeper now had five threads. So the guess about threads was wrong, or six shared cores were too few. The cause has not been found.
A small get's p99 was 48 ms, where the first run had 5. The builds differ in much else, so that is untraced too. The run's time ended during the power cut. After the first run's, the cluster served in 2 s and was healthy in 100.

`bench/fill/grow.py` has not passed. Twice, 192 members had too little CPU to serve. The first of those runs was judged: 21,284 of 33,942 calls were answered, none wrongly, and no version was missing. In another,
a fault stopped the growth before it began. `bench/fill/keepers.py`, `--from-archive` and the readers of `growth.py map` have not been run to their end.

## What it leaves

- Every storage node holds the whole map. It must know the epoch of every group, to refuse a stale seal for one that it has left, and the address of every node. That would be about a fifth.
- All the leader's jobs share one task, and several look at every group each second while any node has started or is down.
- When a node that was taken for dead returns, the plan looks at every group for it. That was about a second for twelve, so a rack of 500 would stop the keeper for most of a minute.

**Topic:** Failure, repair and collection. The keeper lost its lead again and again beside ten thousand disks.
