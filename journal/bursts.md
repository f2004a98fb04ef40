# A client moves a slow transfer a stripe at a time

The client library holds a slow upload back until it has a *stripe*, the 1 or 1.5 MiB that is
erasure-coded together, and sends that at once, as a *burst*. It also gives a slow download its
credit about a stripe at a time. Both use only memory that can be spared, and fall back to small
steps without it.

**Status:** decided in the second version, and still in force. It replaces [the gathering of eight
blocks](replaced/gathering-blocks.md).

## The problem

The farm's uploads run at 50 KB/s. A gateway has 2,160 of them, and 136 KiB of memory for each
stream, so it cannot collect a stripe of 1 MiB from each, and without one it [cannot
code](erasure-coding.md). But each of the farm's 600 clients has only 144 uploads. Small steps are
also costly in themselves: a request to a storage node costs about as much CPU as 150 KiB of its
bytes.

## Uploads

**Blocks leave when the source has their whole stripe at hand.** "At hand" includes bytes that have
not been read yet, so a file is never held back, and needs no more memory than before. A *pipe*, or
source that cannot be read twice, is held back, but its blocks had to be kept until they were
durable anyway.

Less than a stripe leaves in three cases: at the end of the body, when memory is short, and when the
source has given nothing for 15 s. The old limit was 1.2 s from the oldest block. Any limit of that
kind is wrong here, since a stripe takes 21 s at the farm's pace. A limit on silence must be longer
than the gaps between a live encoder's fragments, which are commonly 2 to 10 s. A stripe that is cut
short holds the gateway's memory for 2 s, and ends its chunk.

**Memory.** A pipe keeps what it has sent until the cluster has recorded a *checkpoint*, which says
that those bytes are durable. 144 pipes that keep all they have sent hold about 160 MB, which does
not fit beside the downloads in the default 256 MiB. There were three options.

| Option | Cost |
|---|---|
| Ask for a checkpoint after every burst | About 60 checkpoints a second on a gateway, each a sync on six nodes and a commit (calculated) |
| Wait until memory runs out, as before | Whoever runs out next is usually in the middle of a stripe, and cuts it short (reasoned) |
| Ask after a burst only if the pipe could not get eight times as much memory again as it holds (**kept**) | 3 to 8 checkpoints a second (measured), since only the longest pipes ask |

A pipe that runs short all the same first asks for a checkpoint of what it has sent, and cuts its
stripe short only if it holds nothing else.

**Slow uploads must not starve the rest.** The promise that no stream holds back another applies in
the client too. So its memory budget has three accounts, as a gateway's has one for each tenant:
slow uploads, which may have half; fast pipes; and files and downloads.

*A wrong guess:* an upload first counted as slow after it had waited for its source for 1 s. What it
had read by then stayed charged to the fast pipes. In the test of 200 slow uploads that was a fifth
of the budget, which left a new transfer almost nothing. The wait is now 100 ms.

The Go client's budget has no such accounts. There a writer may go beyond its share to gather one
stripe, until five eighths of the budget are in use.

**The gateway's credit.** A burst used to come through a first window of 16 blocks, renewed 8 at a
time. A request for credit of up to one stripe is now granted at once, up to 72 blocks, while 48
times as much memory is free. A larger request is not a burst, and starts at 16 blocks as before.
With coding turned off, the gateway's writes to storage nodes, called *appends*, fell from about
27,000 to 16,000 for each GB uploaded, in runs on different machines. The effect on CPU was not
measured apart.

## Downloads

A reader is slow if it has unread blocks at two of the connection's periodic checks in a row (250 to
500 ms) without needing more credit. Its window then becomes 72 blocks, and is renewed when a ninth
is left. The window is a 48th of the free spare memory if that is less, so it falls back to 16
blocks well before other streams would miss the memory. A reader that has to wait for bytes is no
longer slow.

This gained less than the prototype did. There, a step of 1 MiB was one read from storage. A coded
chunk takes one read for each node's share of the stripe, and those of a 900 KB object are 225 KB.

## The figures

`farm-mix` on an 8-core VM that also ran the clients, with seven storage nodes and the default
client settings. These are single runs, since the machine was shared. The later builds also have
coding, and the last has the work on wake-ups, so the table does not show what bursts save by
themselves.

| Figure | `01ce931` | Bursts and coding | With fewer wake-ups too |
|---|---|---|---|
| Server CPU, s/GB | 8.47, 7.63 | 6.91 | 5.28 |
| Small get p99, ms | 7.2, 5.3 | 3.5 | 2.6 |
| Small put p99, ms | 131, 14 | 7.9 | 5.4 |
| A plain sync's p99, ms | 36, 2.7 | 2.0 | 1.4 |
| Uploaded bytes that were coded | 0 | 95.6% | 96.3% |
| Stripes that stalled, or bursts kept as copies | | 0 | 0 |
| Bytes stored for each uploaded byte | 3.0 | 1.58 | 1.58 |
| Bytes written to the disk for each | 3.2, 3.3 | 1.97 | 1.91 |
| Appends for each GB uploaded | 63,000 | 21,700 | 19,500 |
| The load generator's memory, MiB | 860 | 2,360 | 2,370 |

The rest of the uploaded bytes are thumbnails and other objects of 256 KiB or less. In the last
column, 93% of what applications wrote had reached the gateway, which understates the CPU by about
2%.

These runs do not show the downloads' large steps: the load generator limits each slow download to
13 blocks, so that stalled ones stay open. With no such limit and 341 MiB for each client, there
were a quarter fewer reads from storage, 1,000 MiB more in the load generator, and no change in CPU
that could be seen. So the default stays at 256 MiB. Lifting the limit was also a mistake: an
unlimited read-ahead stops the library from taking memory back, and in `one-connection` the stalled
downloads then starved the fast one. The generator keeps its limit.

**What it costs elsewhere.** Uploads that begin together reach their first stripe together, in a
wave. With coding turned off, one run across that wave had a small put p99 of 301 ms, beside a plain
sync's of 36. With coding, the standard run, which includes the wave, had 59 ms beside 17. This VM's
disk also had such moments with `01ce931`, so we cannot say that the wave caused them. If it does,
the remedy is for each upload to hold its first stripe for a random time more. That run cost
6.13 s/GB, and 87% of what applications wrote had reached the gateway.

## The load generator

It used to tell the library that it could read its uploads of unknown length again, so it never paid
for their memory. They are now pipes. A process that stands for 600 clients has 8.5 MiB for each,
which no farm has, and pipes would then ask for a checkpoint every few blocks. So with less than
1 MiB for each pipe they are still read again, and `farm-full` and `farm-cluster` in one process do
not show coding's gain.

With bursts, what applications have written is no longer what the gateway has received. `farm-mix`
starts its uploads within 5 s, so their bursts come in waves 21 s apart, and a measurement that
misses a wave understates the CPU: one of 15 s missed a fifth of the uploaded bytes. `bench coded`
measures over exactly 21 s, and prints the share that arrived.

**Topic:** Storing bytes. A gateway has no memory to collect a stripe from each slow upload.
