# The whole farm, with and without pacing

**The farm missed its targets.** Offered 15.4 GB/s, it carried 11.0, with a p99 of 537 ms for small gets, which is 4.8 times the control. 51,507 transfers failed, nearly all of them downloads that timed out.
With pacing off it carried 12.9 GB/s, and small gets collapsed: their median wait was 48 s. No answer was wrong in any run.

[The question](../the-whole-farm.md#does-it-keep-its-p99-now-that-bulk-is-paced) came first. Each figure is from a single run of `290f9948`, by `python3 -m bench.machines farm`.

## The machines

There were 256 virtual machines with 942 cores: 6 for eight shards of three, 72 gateways, 110 storage nodes, and 68 for the 600 clients. They were joined by tunnels that run on their own cores.
Plain TCP carried 12.4 GB/s down beside 5.0 up, for 15 s, so the offered load was 89% of that ceiling. The hosts stole up to 72% of a machine's CPU, and 64% even in the control.

## The runs

`new-steady` is the default, for 180 s. `off-steady` has `pace_bulk = false`, for 120 s. `new-faults` is the default at `--scale 0.6`, for 170 s, since the first two had shown that these machines could not carry it all.
Times are in ms. An operation that failed, or did not end, counts as longer than the run. The shares of CPU are those of the worst machine.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| new-steady | control | 415; 412 | 100% (small-get) | 21.5; 112.6; 643.1 | 55.0; 160.8; 634.9 | 0 | 2; 5 | 3.4; 35.0 | 25.0 | 77%; 64% |
| new-steady | farm | 10792; 10995 | 57% (master-range) | 99.8; 536.6; 5341.2 | 149.5; 553.0; 4522.0 | 51507 | 1; 1482 | 22.2; 121.8 | 50.1 | 92%; 72% |
| off-steady | control | 410; 409 | 99% (small-put) | 41.0; 1122.3; 2293.8 | 135.2; 1278.0; 2162.7 | 0 | 0; 0 | 3.1; 32.1 | 29.9 | 83%; 65% |
| off-steady | farm | 12619; 12937 | 60% (small-get) | 48234.5; 176160.8; 176160.8 | 11403.3; 176160.8; 176160.8 | 562 | 2; 5698 | 74.3; 1000.9 | 57.2 | 92%; 64% |
| new-faults | farm | 8171; 8387 | 81% (master-range) | 192.5; 41156.6; 241172.5 | 366.6; 32505.9; 241172.5 | 18531 | 9; 15783 | 38.1; 1005.7 | 39.0 | 90%; 66% |

[The folder](the-paced-farm) has each machine's figures, and each second's. The two machines that were destroyed left none.

| Target | Measured |
|---|---|
| 15 GB/s for three minutes, at 80% of the ceiling | 11.0 GB/s, at 63% |
| Each class gets 95% | Ranges of masters got 57%. |
| No election | One, and two in the control |
| A p99 within three times the control's | Gets 4.8 times, and puts 3.4 |
| The p99 is back within 5 s of each fault | Only after a gateway's and a storage machine's loss |
| The checker passes | It fails, for availability alone: 99.76% of the calls were answered, and it asks for 99.9%. |

The second control had a p99 of 1.1 s with no bulk, ten times the first's. So the hosts were busier then, and the two steady runs are not a fair pair.
An earlier build [held 15.5 GB/s](../the-whole-farm.md#the-answer) on other such machines, with a p99 of 1.4 to 13 s. `5bd4df9f` did not run on these, so whether this build carries less than it is not known.

## Why downloads timed out

This is only partly known. A gateway's bytes went with its stolen CPU, with a correlation of -0.87. The six worst had 51 to 73% stolen, and sent 1 to 6 GB, where the median was 26.
On four of them, turns of 4 to 6 blocks were granted for each block that was sent, against 1.7 elsewhere. There are two suspects, and neither is proven:

- Behind tunnels the reserve does not grow. So on a machine that stalls, the window can sink to one block, and a connection's streams then share one block in 2 s.
- `Crowd::book` charges for a whole turn, even if one block of it is used.

Clients also stayed with those gateways, since pings and small calls were answered. Moving a connection whose bulk stands still would probably have cured most of the failures.
Pacing stays on by default, because without it the small operations failed instead.

## The faults

| Second | Fault | The p99 of gets |
|---|---|---|
| 0 | None | 260 to 610 ms. About 90 downloads a second were already timing out. |
| 16 | A gateway is destroyed | No change shows. |
| 31 | A storage machine is destroyed | No change shows. |
| 61 to 67 | A catalog machine with four members loses its power | 1.2 to 2.6 s, until the next fault |
| 85 | Every connection is dropped. All were back in 0.32 s. | **It rose to 58 s, and had not recovered by the next fault.** |
| 121 to 136 | Every server loses its power | Bulk was back within 3 s of the last restart. Small operations were still behind at the end. |

A wait counts from when an operation was due, and each connection has only four streams for small gets. So a client whose gets take over half a second falls ever further behind.
Why some took that long after the connections were dropped has not been traced. Storage nodes and gateways kept their data on a disk whose unsynced writes survive this power cut, so for them it was only a kill.

## The checker

It judged 11,508,131 operations on 936,802 names, from all 68 client machines. It found nothing lost, stale, corrupt or applied twice. 27,093 of 11,238,972 calls had no answer.
It could not tell for 1,311 names, which it could not show to have been read after their last write.

The read-back outlasted the schedule, so we paused the schedule by hand to keep the servers up. `--gather` began again while a part was missing, so we fetched the histories with `cp -r`.
That kept the machines for ten minutes more than planned.

**Topic:** Testing and measuring. On noisy machines the pacer saves small operations, and starves the downloads of the worst gateways.
