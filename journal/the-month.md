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

## The two whole runs

Each cell has the first, fourth, seventh and tenth turnover.

| | The first, on seven cores | `45e89c68`, on six |
|---|---|---|
| Spinning disks, % full | 85.9, 86.4, 94.7, **89.6** | 85.8, 86.3, 92.9, 87.5 |
| Coded, % of the bytes | 94.6, 94.6, 93.0, 94.6 | 94.6, 94.6, 89.6, 94.6 |
| A gateway, MiB | 350, 332, 580, **406** | 342, 321, 581, 364 |
| A storage node | 62, 63, 66, 66 | 59, 61, 65, 65 |
| Small gets, each second's p99 in ms | 5.8, 7.2, 4.5, 5.7 | 14, 28, 39, 12 |
| Small puts | 9.2, 11.6, 7.4, 9.9 | 25, 38, 56, 18 |

No call failed in either, of 1,017,301 and 989,344, and the checker passed both. The first missed the rig's limits by the two figures in bold.
One was an idle gateway, and the other is below. With `gateway.cache=64MiB`, in four turnovers, that build's gateways went from 88 to 97 MiB.

**The second run's waits were much worse.** The p99 of all small gets rose from 31 to 602 ms, that of puts from 43 to 483, and the worst second from 1.2 to 7.6 s.
It had one core fewer, on a machine with a load average of 120 to 290. That may be the whole cause, since calm turnovers were slower too. But repair and the choice of groups had also changed, and we
did not run both builds on the same cores. So a regression is not ruled out.

A run of `1dc29a3b` was stopped after nine minutes and not judged, because [a change of placement](bugs/keeper-moves-groups-for-chance-differences.md) had just been taken back.

## The step in space

After the first run's lost machine, the spinning disks stayed over three points fuller with the same contents. We feared blocks that repair had leaked, and
measured each kind of file in another run. The heap was as before, and `.small` files had gone from 0.7% to 5.0%. Each such segment was twice the last, up to a
32nd of the disk, and two are kept ready. Their size now follows what the node holds. We did not widen the rig's limits, which had been set before the first run.

## Judging expiry

To leave the expiring keys out of the history was simplest, but they are nearly all the bytes. The checker instead adds a delete in doubt for
each put, which may begin no sooner than the rule's age after the put's end mark. So an object that goes early is a violation.

## What it cannot show

A fifth of what these disks hold is within `grace`, and repair takes a third of a turnover. Expiry therefore does a part of
each rebuild. Indexes and summaries are tiny, and the disks have no seeks.

**Topic:** Testing and measuring. No run had kept full disks turning over through faults.
