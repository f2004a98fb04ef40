# A window bounds a gateway's small work while cores are short

While a gateway's tasks wait for cores and its small requests are slow, it keeps only a few dozen of them under way for each thread. The rest wait in the
fair queue, where they are not refused until half of their time has gone.

**Status:** in force, beside [the rate](pacing-the-cpu.md). It ends the collapse, costs some goodput where there was no collapse, and **misses the aim of 100 ms** for a modest client on the machine that we had.

## The problem

With all roles on the same cores, twice the load gave 7 to 22% of the goodput, a modest client waited for up to 45 s, leaders changed and thousands of chunks were repaired.

The rate's floor was more than the cores could do, so gateways started everything. The pile then stood in run queues and at the leaders, where nothing is fair. Calls outlived the
catalog's 8 s and were sent again. Puts that were given up left chunks on some nodes, which the keeper completed. A leader failed its trials because it had the work.

## The options

| Option | Verdict |
|---|---|
| A lower floor for the rate | A host that takes the cores away would then stop the gateway. No one figure suits both. |
| A window that follows latency alone | Not built. A full link or a spinning disk makes every request slow, and a smaller window would only starve them. |
| Permits that adapt at each shard | Not built. The leader would have to say how much of its delay is for cores. It is what a leader that is short of cores on its own machine still lacks. |
| A window of 36 ms of the rate | One core: goodput from 52 to 682 a second, with no election and no repair. Three cores: a modest p99 of 0.5 to 2.7 s. |
| The same at 12 and 6 ms, with shorter targets for the delay | A modest p50 of 35 and 30 ms for gets, against 67. But 2,100 and 970 operations a second with 480 in flight, against 5,300. |
| **A window of its own, which shrinks while ticks take 3 ms and requests 20** | Chosen. [The benchmark](../docs/benchmarks/faults.md) has its figures on quiet cores. |

The window of 36 ms opened too far. A gateway's threads ask for short turns, so its ticks were mostly within 12 ms while it waited for a core 80% of the time. Meanwhile the leader's one Raft thread had 8% of a core, and
commits took 120 to 260 ms. The rate's own target could not be lowered, since that would slow bulk on any noisy host.

It first moved by 3% a tick. Late ticks are also few, so it took seconds to close as a crowd came, and the runs below are of that form. It now moves by the time that has passed.

A request counts for only four usual requests' time, so nothing has to give a permit back before it waits for its client, and a dead disk cannot fill the window.

## Beside the build that had no window

These ran in turn on three cores, with a load average of 100 to 650.

| | Twice the load | 6e69178b | Ten times | 6e69178b |
|---|---|---|---|---|
| Goodput, % | 85, **70**, 126 | 142, 124 | **57**, 85, 154 | 87, 119 |
| Goodput, operations a second | 2,561, 2,593, 4,711 | 6,813, 6,995 | 1,784, 2,822, 5,441 | 3,205, 5,829 |
| The modest client's p50, ms | 121, 143, 126 | 157, 185 | 75, 155, 99 | 169, 183 |
| Its p99, ms | **602, 1,139, 1,098** | 2,040, 1,073 | **371, 1,196, 1,171** | 1,196, 971 |
| Elections | 0, 0, 0 | 0, 2 | 0, 0, 0 | 5, 2 |
| Chunks repaired | 0, **1**, 0 | 210, 6 | **5, 94, 6** | 76, 12 |
| Normal after the crowd, s | 0, 0, 0 | 0, 0 | 0, 0, 0 | 0, 1 |

So on three cores the window ends the elections and most of the repair, and **costs goodput**, since batches are smaller. These runs are too uneven to say how much.

On one core, at twice the load, in one run of each and with a less modest client for the older build, the goodput was 85%, where 6e69178b collapsed to 7%. There was no election, and 15 chunks were repaired against 5,706. The modest client's p99 was **1,720 ms** against 45 s, and it was normal **6 s** after the crowd.

With each machine stopped for a fifth of the time (`--stolen 0.2`), 40 s at 80% of the most had no election and no repair.

## Refusals are not cheap

Goodput fell from 5,400 to 2,200 a second as the first queues became 3 s old. From then on there was about one refusal for each success, since a retry that succeeds earns two more. The slots already bound what a
client can have waiting, and its wait delays no other. So this queue now refuses only at half of a request's time, and the same runs have no refusal. A request that is cancelled also leaves the queue, where a lost rival used to be served.

## Elections

The claims that were left came by two ways. Twelve slow trials with no wait for a core can happen by chance, given minutes. And a trial's wait for Raft's own thread was not counted as such a wait.

A leader that serves 50 operations a second now reports its longest recent wait, and the callers' patience grows with the square of that. Sixteen times that wait still left three claims in three runs, after failures of 197, 766 and
1,047 ms with waits of 9, 26 and 43. The price is that a busy leader on starved cores keeps a bad link for up to 6 s, and a link that is only slow for good.

## A smaller window does not help

One cluster on three cores of its own, whose gateways were restarted for each row. Thirty clients kept 7,680 calls in flight for 7 s, beside a modest client at 4% of the most. Each row is one run, in this order.
The third setting is the delay of a tick that counts as a crowd. The fourth is a window that comes to rest at 1,280 permits a thread, and not at a million, so that a crowd cannot all start at once.

| Least window | Slow, ms | Tick, ms | Rests low | The crowd's calls | Modest gets, p50 and p99, ms | Its puts | Chunks repaired |
|---|---|---|---|---|---|---|---|
| **320** | **20** | **3** | | 33,524 | 66, 811 | 138, 720 | 11 |
| 160 | 20 | 3 | | 37,251 | 49, 382 | 119, 503 | 1 |
| 80 | 20 | 3 | | 35,745 | 66, 643 | 127, 614 | 5 |
| 160 | 20 | 0 | | 33,801 | 56, 835 | 96, 864 | 51 |
| 80 | 20 | 0 | | 29,083 | 58, 585 | 100, 460 | 4 |
| **320** | **20** | **3** | | 33,589 | 65, 325 | 153, 387 | 4 |
| 80 | 10 | 0 | yes | 19,364 | 107, 1,384 | 150, 1,294 | 8 |
| 160 | 20 | 0 | yes | 27,551 | 61, 313 | 127, 331 | 0 |
| 320 | 20 | 0 | yes | 32,948 | 87, 1,622 | 189, 1,622 | 3 |
| 40 | 10 | 0 | yes | 17,866 | 389, 1,466 | 423, 1,359 | 0 |
| **320** | **20** | **3** | | 37,189 | 62, 471 | 149, 618 | 1 |

No setting comes near 100 ms, and the smallest halve the goodput, so none was kept. We had guessed that the p99 came from the crowd's first second. But at ten times the load, every second had a p99 of 250 to 560 ms for puts.

Gateways, storage nodes and the catalog each took about a third of the CPU. A gateway's own ticks took 2 to 96 ms, so it waits for a core as long as its requests do, and no order in its queue can hide that.
The estimate of the usual time also swung between 12 and 160 ms within a second, and the window with it, from 320 to 1,133. A steadier estimate, and a share of the cores that is kept for gateways, were not tried.

## Open

- The modest client still waits behind the window itself. With 48 calls in flight and no crowd, three cores had a p99 of 75 ms for puts and 60% of the most; with 240, 145 ms and all of it. So on that machine the two aims hardly meet.
- A gateway can leave a ping unanswered for 600 ms as a crowd comes. In one run, clients left ten connections for that, and sent 1,035 attempts again. That run also had the most repairs.
- A leader whose link loses 2% of its packets passes nearly every trial, so it stays, and one put in a hundred waits 200 ms for TCP.
- In the simulator, with an election timeout of 150 ms and one slow storage disk, the lead went round all members every few seconds (`history 14`, before this change). That was not traced.

## Wrong guesses

- That late pings or hedges fed the collapse. Hedges add a burst of 256 for each client as it begins, which waits in that client's own queue.
- The first probe asked for 140 operations a second where a fair share was 80. It was not modest, and waited for itself.
- The crowd had as many streams for puts as for gets. A fair queue then serves them equally, where the measure of the most had 70% gets, and a put costs three gets. That alone read as a loss of a fifth.

**Topic:** Sharing connections and memory. The floor of a rate can be more than the cores do, and a refusal costs them too.
