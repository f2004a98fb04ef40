# A gateway keeps its shard busy, and sends it fewer batches of commands

We changed five things in how a gateway's batches reach a catalog shard and are served there. At
full load, a small put now costs an eighth less CPU, and small gets run a sixth faster. The aim was
for gets to beat the first version (`01ce931`) in both rate and CPU, and **that is missed**: in the
one quiet round they reached 82% of its rate, at 115% of its CPU.

**Status:** decided in the second version, and still in force.

**About the figures.** *The large machine* is a VM of 32 AMD EPYC cores with nothing else on it. Its
host took 0.4, 0.03 and 0.7 of a core from the three rounds of gets, so only the second round is
quiet. *The small machine* is 8 cores of a Xeon VM whose other cores were busy, where the same run
varies by a tenth. Runs lasted 2 to 6 s. *Before* is the same program with these five changes turned
off by an environment variable; those switches were not committed.

## The problem

The workload `small-get` keeps 128 gets in flight through one gateway. It had fallen from 81,000 a
second in the first version to 58,000, and nobody knew why. With a fixed number in flight, the rate
falls when each get takes longer, so we looked for where a get waits. The gateway's own histogram
showed it. On the small machine a get took 2.65 ms against 2.33, and its read of the catalog took
1.25 ms against 0.94. The rest of its path had not changed.

## What changed

A gateway has two batches of reads in flight to a shard, and a read waits for one of them to end.
So whatever lengthens a batch's round trip is paid twice.

1. **The next batch leaves before the callers of the last one run.** An answer wakes dozens of
   requests, and [tasks run in the order in which they were woken](tasks-run-where-woken.md). The
   task that writes the next batch to the socket was behind them all, and the shard was idle
   meanwhile. The answers are now handed over by a task of their own, which puts the socket first.
2. **A large batch carries credit for its answer.** An answer of over 8 KiB travels as a body, and
   the member had to ask for credit first. That cost a second round trip, during which the next batch
   grew as large. With the first change, this took the read from 1.25 ms to 1.01 on the small machine.
3. **A member serves each gateway's connection on one thread,** [as a storage node
   does](threads-and-caches.md), where it had a pool that steals work. With a pool of one thread to
   stand in for this, the read took 0.83 ms.
4. **A batch of commands leaves only when it is as large as those in flight together,** or when they
   have ended. Each batch that finds the leader idle becomes a log entry, and costs three syncs. A
   lone command still leaves at once, and so does a second.
5. **The queries of a batch that needs the disk are divided among four threads.** One thread had
   read for them in turn.

Gets on the large machine, with every round listed:

| | Thousands a second | Servers' CPU for a get, us | The gateway's part | The catalog's |
|---|---|---|---|---|
| `01ce931` | 50, **78**, 21 | 188, **138**, 269 | 126, **90**, 169 | 19, **12**, 36 |
| Before | 37, **55**, 16 | 219, **161**, 294 | 134, **102**, 169 | 34, **23**, 53 |
| **All five (kept)** | 47, **64**, 62 | 198, **159**, 161 | 124, **102**, 105 | 28, **22**, 21 |
| Without the first | 43, 65, 56 | 205, 148, 164 | 131, 98, 108 | 26, 17, 19 |
| Without the second | 56, 66, 65 | 181, 158, 157 | 116, 102, 102 | 24, 21, 21 |
| Without the third | 46, 59, 59 | 204, 171, 165 | 122, 107, 104 | 35, 27, 25 |

Only the third shows by itself in every round. The first gains rate in two rounds of three, and makes
batches smaller, which costs the catalog CPU. The second shows no gain with these short records. We
kept it because longer records reach 8 KiB in smaller batches, but we did not measure that.

For commands we compared three rules with the old one, in `small-put` on the small machine:

| Batches in flight | The catalog's CPU for a put, us | A commit's wait, ms |
|---|---|---|
| Four | 145 | 4.5 |
| Two | 116 | 4.8 |
| One | 98 | 4.9 |
| **Four, each as large as the earlier ones together (kept)** | 113 | 4.7 |

One batch is cheapest, but then a put that meets just one other waits for that one's whole commit,
which would show in the p99 at the farm's rate. On the large machine the kept rule took the catalog
from 273, 207 and 176 us to 187, 139 and 123.

The fifth change was measured on one shard of 3 million objects, with its files taken out of the page
cache. Each pair is two runs on the small machine.

| Threads for a batch | Cold gets, thousands a second | Cold list p50, ms | Its p99 | Members' CPU for that list, ms |
|---|---|---|---|---|
| One | 87, 83 | 2.9, 2.8 | 5.1, 3.9 | 3.0, 2.9 |
| **Four (kept)** | 138, 161 | 2.4, 1.9 | 4.3, 3.4 | 4.0, 3.4 |
| Eight, at another time | 174, 145 | 2.2, 2.0 | 4.8, 4.1 | 4.0, 3.9 |

A list pays for the threads even when its blocks are in memory, and is then no faster. Cold gets at
5,000 a second seldom share a batch, and their p99 did not change.

## What it does not help

With many gateways, each has few requests for a shard, so batches hardly form. We ran a smaller
`farm-names` on two clusters of 8 gateways at the same time, one with the changes and one without.
In three such runs a request cost 1,012, 875 and 860 us with them, and 971, 872 and 856 without. **So
the farm's puts are no cheaper.** Their cost is in wake-ups and syncs that are shared with no other
put. Only making them wait for one another would change that, and [we chose not to](batch-without-waiting.md).

The whole `farm-names` on the large machine had a worse p99 with the changes, in all three rounds. But
it always ran second, on a machine that it overloads, and a plain sync was slower too. Two overloaded
clusters of 16 gateways side by side did not show this: the get p99 was 67 to 142 ms with the changes,
and 131 to 179 without. It should be measured again on separate machines.

## What is left of the loss

On the large machine the gateway's eight threads are four fifths busy, so its CPU for a get now limits
the rate. That is 102 us against the first version's 90, and the catalog's is 22 against 12. The load
generator has become dearer too, at about 60 us against 38.

Most of the gateway's cost comes from sharing memory between cores. With four threads the same get
cost it 66 to 80 us, and on the small machine one thread needed 35 us where six needed 57. In its
profile no function of ours has 3%. Since the first version a get has gained three fair queues and a
meter for its bucket, and each writes to memory that all threads use. We think
that those are the 12 us, but have not shown it. We removed the one such write that stood out, a lock
that was 3% of a put in the gateway and only said whether a storage node is ejected.

## Wrong guesses

- **RocksDB.** Searching its memory table is about 2 us of a get. Most of a member's time goes on each
  batch's messages and wake-ups. A read makes no round of Raft, and a disabled tracing span costs nothing.
- **Running tasks where they were woken.** Plain tokio tasks gave 52, 63 and 65 thousand gets a second,
  for 201, 176 and 172 us. Sharing a long queue of tasks at once, four batches of reads in flight, and
  looking at the sockets less often were all within the noise.
- **One Raft entry in flight, in place of two,** changed nothing with one gateway.
- **That the small machine would show the loss.** There, the two versions cost the same CPU.

One result is worth following up. Offering tasks to other threads after 30 us, in place of 100, was
better in every round: 59, 69 and 70 thousand a second, for 172, 155 and 151 us. We left it, since 20 us
had made `farm-mix` worse, and we did not run that again.

**Topic:** Speed. Small gets had slowed down by waiting for the catalog. About a third of the loss is back.
