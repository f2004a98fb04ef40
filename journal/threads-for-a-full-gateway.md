# A gateway's threads grow with its memory

`keelhaul generate` gives a gateway up to one thread for each 256 MiB of its budget, and that cap is
no lower than 8. It used to be 8 for every gateway, which was too few for one that holds all of the
farm's streams. We also tried making clients slower to take back credit, and dropped that.

**Status:** decided in the second version, and still in force.

## The problem

Once [a waiting stream cost only 4 KiB](parked-streams.md), one gateway could admit all of the
farm's streams. But it still delivered only half of the farm's downloads, on a busy machine. We had
two suspects.

- `generate` gave a gateway at most 8 threads.
- A client takes back credit that has lain unused for half a second, and is then asked for it again,
  which gives an overloaded gateway more to do. So we built a *back-off*: each time that no block
  followed, the client waited twice as long before it took credit back, up to 4 s.

## The runs

Each figure is the small get p99 of one run of `farm-full`, on idle 32-core VMs of which the servers
had 20. Some runs also woke a second thread before bulk work, which [changed
nothing](tasks-run-where-woken.md#one-task-begins-a-slice).

| The gateway's threads | Get p99 without the back-off, ms | With it, ms | Load delivered |
|---|---|---|---|
| 5 | 15,729, 2,621 | 4,915, 10,355 | 54 to 69% of the slow streams, and none of the gets of byte ranges, either way |
| 8 | 27 | 22 | All, with 7.4 to 7.5 cores busy |
| 12 | 11 | 17, 12 | All |
| 16 | 15, 11, 11 | 37, 21, 11 | All, but only 2% of the ranges in the run that took 37 |
| 20 | 11 | | All |

**The back-off was dropped.** One run on a busy machine had shown 108 ms with it against 2,998
without, but here it neither prevents a collapse nor helps when there is none. It was a dozen lines,
and was not committed.

**The cap now follows the memory that the operator chose:** one thread for each 256 MiB, and no
fewer than 8. Sixteen for every gateway would be simpler, but `small-get` then fell from 60,500 and
61,900 a second to 52,300 and 54,400.

That did not solve it altogether. In [the three runs of that work's last
commit](runs/overload.md#the-whole-farm-on-one-gateway), on a busier host, one kind of
operation starved in two. Where we looked at each kind, it was the gets of byte ranges. They
probably wait in the gateway's queue for the CPU behind the first reads of 170,000 downloads, since
one tenant's bulk is served in order of arrival: several good runs delivered 160% of them, which is
a backlog being worked off. We have not confirmed that.

**Topic:** Speed. Eight were too few for all of the farm's streams.
