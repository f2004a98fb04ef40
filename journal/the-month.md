# A month is run as ten turnovers of very small disks

`bench/month` runs the farm's streams at their real pace, on disks so small that they turn over in 143 s. One load generator runs
throughout, so the checker judges a single history.

**Status:** in force. [Its page](../docs/benchmarks/month.md) has the figures.

## What had to be scaled

| First tried | What happened | Then |
|---|---|---|
| All of `farm-mix`, on five cores | The cores were full, stripes stalled, and only 45% of the bytes were coded. | Half the clients, and half the disks. |
| The default `repair_rate` | 36 nodes repaired on the clients' cores. Small p99 was 8 s, the coded share fell to 75%, and the copies filled the disks. | 12 MB/s |
| A `grace` of 10 s | Five downloads of expired objects ended with `VersionGone`. Their gateway had restarted, and they resumed 6 to 8 s later. | 30 s |
| A rule of 73 s | The disks crept from 85% to 89%, and we suspected a leak. The longest uploads and downloads take two minutes, so that is how late the level is reached. | 64 s, and two minutes more before counting |

The second row is a hazard of real clusters too: gateways that are short of CPU store copies, which take twice the room.

The rehearsals found [two](bugs/full-disks-and-repair.md) [kinds](bugs/repair-races-slow-seals.md) of bug.

## The step in space

After the lost machine, the spinning disks stayed over three points fuller with the same contents. We feared blocks that repair had leaked, and
measured each kind of file in another run. The heap was as before, and `.small` files had gone from 0.7% to 5.0%. Each such segment is twice the last, up to a
32nd of the disk, and two are kept ready. That is 64 MiB of a real disk, so we left it. We did not widen the rig's limits, which had been set before the first run.

## Judging expiry

To leave the expiring keys out of the history was simplest, but they are nearly all the bytes. The checker instead adds a delete in doubt for
each put, which may begin no sooner than the rule's age after the put's end mark. So an object that goes early is a violation.

## What it cannot show

A fifth of what these disks hold is within `grace`, and repair takes a third of a turnover. Expiry therefore does a part of
each rebuild. Indexes and summaries are tiny, and the disks have no seeks.

**Topic:** Testing and measuring. No run had kept full disks turning over through faults.
