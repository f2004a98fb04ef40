# Does a cluster carry the farm's 15 GB/s?

This is about [work that has not landed](unlanded-speed-work.md).

One machine carries a tenth of that, and [the last large run](the-large-run.md) filled its network at 10.4 GB/s, which is
259 MB/s for each gateway's machine. So the question needs 72 or more of those, and about 900 cores in all.

`farm-cluster.toml` must hold 15 GB/s for three minutes, counted at the gateways. At 70% of that, it must then pass the checker
through five faults, with no needless election, and with the p99 back within 5 s of each fault's end.

A first cluster held 15.5 GB/s, but left three things open, for a second of the same size. The power cut of all servers came after
the recorded load had ended. The keeper moved groups for no reason, and we thought that we had mended that. And too few client machines decided the p99.

## The answer

It does. The documents no longer have its table. The figures come from our notes of each run's summary, since the raw records were not kept.

- **Neither cluster ran the last build.** The first lacked the mended follows, the standby connections to witnesses, and the changes to repair and to segments' sizes.
  The second had all those, and also [a weight for free room](placing-by-bytes.md#moves-for-chance) that we then took back. That weight cut the map's changes in a run only from 540 to 230.
- **The tails are mostly a few client machines'.** In the first run they coincided with the host taking those machines' cores away. With 75 machines in place of 50,
  and a higher ceiling, the p99 of gets fell from 13 s to 1.4. The build changed too, so we cannot say what each gave.
- **Leaders changed with no fault,** at 82 to 93% of the network's ceiling. The first run's three were hand-overs by leaders that found themselves slow. At 70% there were none.
- **BBR and CUBIC did about the same** in a rehearsal.
- **We wasted the second cluster's run with faults.** A step of our own schedule stopped the command that was setting it up. So the faults at full size are those of the first cluster.
  We did not take a third, since [sixteen machines](own-cores-and-disks.md) could put the power cut of all under the checker.

## Why the power cut still misses its 5 s

[Pacing the resumed transfers](pacing-resumed-transfers.md) does its part: dropped connections are no longer felt, and 4 or 5 s after the servers return, the p99 is about 200 ms.
But each application is then behind its schedule, and goes faster until it has caught up. Those transfers are no longer resuming, so nothing paces them. In
[the small run](runs/power-cut-of-all.csv), downloads rose from 470 to 850 MB/s, and the p99 of a plain round trip from 35 ms to 370. Our priorities do not reach into the network's queues.
A gateway would have to hold its bulk below a bottleneck that it can see only as delay. That has not been tried.

One slow upload of 12,823 failed in that run, with `Superseded`. The checker accepted it as a failure with no effect. Its history stayed on the machines, so the cause is not known.

## Does it keep its p99, now that bulk is paced?

The farm must hold 15 GB/s for three minutes, at 80% or more of the ceiling, with the p99 of small operations within three times the control's, and then pass the checker through five faults.
Only about 900 cores can say, since 2,400 connections and some 70 gateways then share each storage node's link with no common window.

It is worth its cost only once the pacer sees the queue between sixteen machines, and [it now does](runs/narrow-links-on-sixteen-machines.md).
`python3 -m bench.machines farm` has the schedule. Its rehearsal had 14 loopback addresses for machines, 8 connections, and a kill and restart of two machines, and the checker passed.
[The run itself](runs/the-paced-farm.md) missed its targets. Each run writes about 2 TB, so each needs new data folders. Allow ten minutes more for the read-back, in which every client machine reads all the masters.

## What makes a round trip seven times as long beside bulk?

Beside bulk, a plain round trip between the farm's machines [takes 17 ms](runs/where-the-farms-time-goes.md), where it took 2.5. It may be that the tunnels' threads wait for a core behind ours,
that the tunnels have queues of their own, or only that the program which timed it waited. Each has another remedy. One machine cannot say, since its tunnels are not these.

An eighth of the farm will do: 33 machines, each with the load that it has at full size. It times round trips between kernels as well, counts each program's waits for a core, and changes our threads' priority in mid-run.
The same cluster then compares trial builds, each by itself, so that only the best is run at full size.

## Does the new pacer's last form carry the bytes?

Its rule that leaves storage links free has never met the farm, and [an eighth](runs/an-eighth-of-the-farm.md) does not fill a gateway. So the whole farm runs it beside `acbad161`, in turns.
One run offers only what `acbad161` carries, so that their p99s can be compared at equal bytes. One has [the patch that reads whole cells](patches/fewer-requests-for-cells.patch), to say whether that is worth its memory.
[It does carry them](runs/the-farm-at-its-full-rate.md).

**Topic:** Testing and measuring. The farm at its full speed, and through faults.
