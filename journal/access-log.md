# An access log whose names show what is missing

Each gateway saves its own chain of batches, and each batch's name gives the time that it covers. A reader finds every loss by looking for time that no name covers.

**Status:** in force.

## The problem

After puts, reads and an `rm -r`, no log named an object. A studio's contract asks who read a master, and a log that can lose records in silence does not answer that.

## Showing what was lost

| Option | |
|---|---|
| A request waits until its record is saved | It adds a commit to every read. Not built. |
| Number the batches of each process | A crash loses the tail, and no number is then missing. It also needs marks for a start and a clean stop, and a search that begins in the middle cannot tell what came before. |
| **Each name has its batch's start and end** | Chosen. A crash, a restart, a deleted batch and a process that never saved anything are all the same case. An empty batch each minute makes silence mean loss. |

At first the reader only looked for uncovered time. The check of the promises restarted a crashed gateway with its clock a few seconds behind: its new batches covered the time of the lost
records, and no gap showed. The reader now follows each chain, and reports any that breaks off.

A full buffer is the one loss that the gateway knows of, so it counts those records in a line of the next batch.

## Where S3's requests are logged

A front could write its own batches, but it has only a client's token, and would need the right to write every log. So gateways write all records. A front adds its client's address and key to
each request, and reports the requests that it has refused by itself. Those reports run in the background, 256 at a time. Beyond that a refusal waits for its answer, so that a flood of bad signatures cannot hide one.

## Turning it on

The cluster map can be late at any gateway, so the gateway that makes the change has each of the others fetch it, as for a revocation. A lease would have needed no such call, but a gateway that
was cut off from the root shard would then have had to stop serving every bucket, or log them all.

Batches count against quotas. A tenant can therefore stop its own log by filling its quota, which leaves a gap. Otherwise it could fill the disks by reading.

## Cost

`thumbs` ran on seven cores of a busy machine, in turn without and with a log. The servers' CPU for an operation was 857, 654, 648 and 566 µs without, and 727, 723, 519 and 617 with. No run had a gap.
The noise is far over the 5% that was to be shown, so this says only that the cost is not large.

**Topic:** Operations on objects and buckets. No log had said who read an object.
