# Slow streams take fewer and fuller packets

A download's request for credit travels with its blocks, a step's two parts leave together, a very slow reader's steps are longer, and a full batch's last packet waits
for the next batch. With [lingering seals](lingering-seals.md), that took the farm's mix from 132 packets for each MB to about 121.

**Status:** in force, but for [the rest of a cell](#the-rest-of-a-cell), which is [a patch](patches/fewer-requests-for-cells.patch). The simulator had not finished with that.

## The problem

The farm's machines are joined by tunnels that [cost 80 us for a packet of any size](runs/an-eighth-of-the-farm.md), up to 60,000 bytes.

We counted them on one machine. One gateway was behind such a tunnel, with the cache off, four of the farm's clients and 48 storage nodes. So each link was as busy as on the farm,
and as little was batched by itself. On a real eighth of the farm, a gateway had about as many packets for each MB.

| For each MB that clients move, at first | All | Bare ACKs | Under 600 bytes | Partly full | Full |
|---|---|---|---|---|---|
| Client to gateway | 21.6 | 8.2 | 8.0 | 1.8 | 3.6 |
| Gateway to client | 26.0 | 3.1 | 5.5 | 8.2 | 9.1 |
| Gateway to storage | 40.1 | 14.8 | 15.1 | 5.6 | 4.6 |
| Storage to gateway | 34.5 | 3.4 | 13.4 | 8.8 | 8.8 |
| The catalog, both ways | 10.4 | 1.5 | 8.7 | 0.1 | 0 |
| **In all** | **132** | 31 | 51 | 25 | 26 |

The bytes alone would take 34.

## Each change by itself

Slow gets alone, in packets for each MB. Each is one run of one program with switches. The machine was busy, so times are not given. Two runs of the old way gave 116.5 and 117.7.

| | Before | After | |
|---|---|---|---|
| The WANT travels with the first blocks | 117.7 | 113.2 | Paced |
| What is left to read at a renewal lasts a tick, where it was a ninth of the window | 113.2 | 111.3 | Paced |
| A full batch is written with `MSG_MORE` | 88.3 | 86.6 | Unpaced. Slow puts went from 128.5 to 123. |
| A step's two reads wait for each other | 86.6 | 85.3 | Unpaced |

The pacer's pings were the largest item: 23 of those 111, though it held nothing back.

A batch is kept waiting only if it has nothing but blocks and what leads up to them. An answer, an end mark, credit or a ping sends it at once.

## What was not kept

| | |
|---|---|
| An opening allowance of two cells on storage links | It saved 1% of slow puts' packets, which is noise. An allowance that is missed once has grown that far already. |
| `TCP_QUICKACK` off before each read and write | 85.3 to 83.0 for gets, and nothing for puts. It doubles the system calls, and lengthens TCP's own round trip, which the pacer reads. |
| Closing a large download with its last blocks | Reckoned at under 1%. Blocks that then lost their credit would fail the attempt. |
| Credit that waits for the connection's next write | Reckoned at 2%. That write is often a small request, whose answer would then meet the burst. |

*Wrong guesses.* We took the reads of six blocks for a window that was renewed by halves. They were the two parts of a step of eleven, which lay across two cells. And we expected most
of the partly full packets to come from batches. They come from exchanges, each of which ends in one.

## The rest of a cell

A step's credit ends anywhere in a cell, so nearly every cell is read twice. With the patch, a slow download reads on to the end of the cell, and keeps the rest for its next step.
That is an exception to the rule that a download which waits for its client holds no page. So it is made only while two fifths of the budget and 256 MiB are free, and for 8 s.

In one run of slow gets alone, unpaced, requests to storage fell from 9.6 to 5.6 for each MB, and packets from 85 to 75. The machine was overloaded, so some of the second gain is batching by chance.
**It costs memory:** the gateway held 147 MB for 1,024 downloads. That is taken from its cache, and counts against the tenant. A gateway of 1 GiB with 7,680 streams has little of it to give.

Keeping the rest in the cache would have needed no exception, but the farm is measured with the cache off.

## Repairs and decoding with no fault

On an eighth of the farm, nine chunks a second were counted as repaired. That counter includes moves, and it rose while the keeper was balancing the new cluster. No chunk was saved short of a copy.
A small farm of stalling machines had no repair.

There 175 to 320 reads a second were decoded, which was a tenth of the bytes that storage sent, since one hiccup ejects a busy node for a second. On the whole farm, whose links are quieter, 88 of 124,000 were.
So that was left. The remedy would be to ask an ejected node now and then, beside the decoding, and to stop decoding once it is first.

## What the fixes of peers' timers had cost

Nothing that three runs of each could show, on a busy machine. In CPU s/GB:

| | `acbad161` | `5c6c026e` |
|---|---|---|
| `bulk-get` | 2.11, 2.39, 2.48 | 2.20, 2.27, 2.17 |
| `bulk-put` | 4.71, 4.66, 4.77 | 4.50, 5.07, 4.66 |
| `one-download` | 2.95, 2.34, 2.47 | 2.83, 2.54, 2.52 |
| `farm-mix` | 6.28, 6.54, 6.02 | 6.53, 7.42, 6.23 |
| Half of it, with both programs running at once | 9.07, 8.29 | 9.11, 8.34 |

The fourth row looks like a loss, and its small gets' p99 was worse in all three pairs. The fifth, in which both met the same neighbours, shows none in CPU, and the p99 went either way.

## What stands in the way

An exchange on a quiet link is a request, half a packet more than its bytes need, and an ACK. TCP also acknowledges every second packet, and Linux has no setting for that. So only fewer exchanges would do much,
and with the patch a cell is little more than one. A slow get still takes five steps for each MB, because the load generator lets it read only 13 blocks ahead.

**Topic:** Speed. On the farm a packet costs the same whatever its size.
