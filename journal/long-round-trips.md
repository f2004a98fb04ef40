# Small operations are given fewer round trips where those are long

Beside the farm's bulk a round trip takes 17 ms, and 70 at the p99. Notes now take turns among the witnesses, trials' times follow the round trip,
a leader leaves a slow machine, a guess goes by a chunk's age, and a put is committed while its third copy is awaited.

**Status:** in force, with [reads from before unconfirmed writes](reads-before-unconfirmed-writes.md) and [fewer ejections](bugs/load-ejects-every-storage-node.md). It refines
[guesses](guessing-a-chunk.md), [trials](leaders-on-trial.md) and [the wait for the third copy](late-third-copy.md).

## The rig

One shard serves 2,600 gets and 900 puts a second, of 5,000 skewed names, through 72 gateways and 12 storage nodes. Each has a network namespace, every link is delayed at random,
and all clocks are slowed three to six times, so that five cores are enough. A round trip has a p50 of 19 ms and a p99 of 85. There is no bulk, and fewer packets do not shorten the delay.
One build, with no LTO, had a switch for each change. Times are in ms, and each cell has every run. The cores were shared with a build, and runs last 2 to 4 s, so one p99 means little.

## The catalog

| | Get p50 | Get p99 | Put p50 | Put p99 | Members' segments an operation |
|---|---|---|---|---|---|
| As before | 71, 71, 72 | 204, 211, 211 | 124, 125, 124 | 222, 237, 224 | 8.6, 7.8, 7.6 |
| Reads precede unconfirmed writes | 67, 67, 67 | 196, 193, 189 | 125, 127, 122 | 238, 285, 242 | 8.3, 7.7, 7.4 |
| Notes take turns | 66, 67, 66 | 182, 191, 181 | 103, 109, 108 | 196, 222, 232 | 8.3, 7.5, 7.9 |
| Trials' times follow the round trip | 71, 71, 70 | 211, 249, 211 | 124, 124, 122 | 223, 257, 231 | 5.8, 5.5, 5.2 |
| ... and a trial asks few witnesses | 71, 73, 71 | 212, 219, 211 | 122, 125, 127 | 221, 243, 223 | 5.6, 5.4, 5.0 |
| **All four** | 66, 66, 65 | 180, 176, 167 | 104, 105, 108 | 202, 204, 203 | 5.0, 5.0, 4.5 |

- **Notes.** A witness takes one note at a time, and two entries are in flight, so the second one's note waited a round trip. With turns every entry costs three nodes a sync, and a write travels
  in two notes. So they are taken only where members are 2 ms apart. With only three witnesses nothing is gained.
- **Trials** take two round trips and had to pass within 20 ms, so on this network they never ended. The estimate is the lower quartile of the round trips to the followers, which neither a slow leader nor
  a stall moves. A gateway that makes no reads has none, and keeps the short times. On a long network a failing leader is now found up to five times as late.
- **Few witnesses.** A first version asked the first three of the list, which may be dead, or in one domain. It now asks those that answered the last trial, and one more.

## A slow leader

Here the round trip is 3 ms, and the leader's process is stopped for half of the time, for 5 to 35 ms at once.

| | Get p50 | Get p99 | Put p50 | Put p99 |
|---|---|---|---|---|
| It stays | 13, 19, 22 | 48, 72, 82 | 23, 41, 43 | 74, 158, 145 |
| **It leaves** | 8.6, 9.5, (20) | 36, 38, (58) | 18, 21, (40) | 49, 54, (101) |

In the third run it stayed, as it should: both others had left for the same reason within ten minutes. That is the price of a lead that cannot go round.

The prototype went by the lateness of Raft's ticks, with a tenure of 3 s. By our reading a leader that is only busy has late ticks too, and would then hand over every 3 s. So only lateness from sleep counts,
a member remembers why it left, and members under one kernel never hand over to each other. On the whole farm one leader of eight left, once, in two runs of 30 s and more, with a drag of 3.2 ms.

## Guesses

On the farm 40% were right. These are the causes, among 12,100 gets on the rig:

| The guess was | The latest chunk | The one of two round trips ago |
|---|---|---|
| Right | 7,001 | 8,365 |
| Another chunk of the name | 4,737 | 2,936 |
| In the wrong group, since a member of the home had been ejected | 221 | 619 |
| Unknown to the node | 113 | 162 |
| Late | 26 | 27 |

The third row varies that much by chance. It is far larger for objects that were written under load, which is [a bug of its own](bugs/load-ejects-every-storage-node.md).

The second row is of names with a put under way: sealed, and not yet committed. The farm's busiest name is overwritten 700 times a second. A model of its names and delays gave:

| The node sends | Right | Chunks sent for a get |
|---|---|---|
| The latest chunk | 59% | 1 |
| The latest two, if both may be current | 67% | 1.4 |
| **The latest that is old enough to be committed** | 71% | 1 |
| The two nearest to that age; the four | 77%; 83% | 1.4; 2.1 |

Each step gains little, since the share of gets that go to names above some rate falls only with its logarithm. So we took the one that sends no more bytes.
A gateway also allowed only eight guesses at once, and on the farm it has seven gets waiting for the catalog on average. It now allows 32. The rig's gateways are too idle to show that.

These rows add to the last of the first table. Each had two runs.

| | Right | Get p50 | Get p99 | Put p50 | Put p99 |
|---|---|---|---|---|---|
| | 56%, 58% | 65, 72 | 182, 190 | 109, 121 | 213, 228 |
| By an age of two round trips | 69%, 69% | 63, 62 | 185, 168 | 108, 107 | 216, 204 |
| ... of three | 69%, 68% | 62, 62 | 175, 176 | 109, 106 | 208, 204 |
| The commit begins at the quorum | 61%, 61% | 67, 65 | 186, 169 | 98, 97 | 202, 197 |
| Both, and a home is kept with one member ejected | 72%, 71% | 62, 62 | 177, 177 | 97, 97 | 214, 214 |
| ... and [a read races a guess that is not yet in](patches/racing-a-guess.patch) | 69%, 69% | 62, 60 | 171, 165 | 102, 98 | 188, 226 |

## What was left out

- **The race** may take 5% off the p99, which is within the noise. It starts a second read for 28% of gets, and on a fast network it would for most.
- **Keeping a home with an ejected member** gains two points, and would leave more chunks with two copies beside a disk that hangs.
- **Hedges** are no cause of packets: 0.2% of reads, and 0.1% of writes. Their delay already follows the round trip.

## On the whole farm

With these changes among others, 78% of guesses were right with no bulk. Beside bulk, with round trips of 20 to 30 ms, **only 46 to 48% were,** against 40%. About a fifth of those guesses are for large objects, since
a get does not say what size it expects, so small gets had about 55%. That is below the model's 71%. We think that gateways' round trips differ too much there for one to judge another's commits by its own. It was not measured.
A wrong guess costs three packets, which comes to about 2% of a gateway's. Remembering the names that keep failing would save part of that, and was not built.

The checker passed two histories of the rig, of 12,259 and 14,046 operations on 40 names. In the second the leader kept being stopped.

## What stands in the way

A get still takes 3.2 round trips at the median, and its p99 is 1.3 times that of two. Three gets in ten need a third trip, for names that change about once a trip. And a read of the catalog
takes 33 ms on average: it waits for the slower of two members, and for one of its gateway's two batches. To serve those names in two trips, the leader would have to hold their bytes,
and it is already the busiest machine. A put takes 5.0 against 3.5. We think that the rest is its wait for one of two entries in flight, and for its batch.

**Topic:** Speed. Most wrong guesses were of puts under way, and a note waited for the one before it.
