# A gateway tells its clients that bulk is waiting its turn, and the reserve grows for fewer reasons

TIMES now says that the gateway is holding bulk back, and how long a turn takes. Clients then neither hedge a download nor time an upload out.
Three causes of a needless reserve are gone, and turns fill large packets. [The benchmark](../docs/benchmarks/congested.md) has the figures.

**Status:** current, but for the longer timeout of uploads, which [one clock](one-clock.md) has replaced. It amends [the pacer's reserve](pacing-on-noisy-networks.md). **Not done:** see [the end](#what-is-left).

**Topic:** Sharing connections and memory.

## The causes

Each gain is from single runs of 5 or 6 s.

| Miss | Cause | Change | Its own gain |
|---|---|---|---|
| 2,400 connections | A turn comes every 0.7 s, and a download is late after 0.5. Its rival won, since new streams go first, and so cost nothing of the budget. One gateway had 11,829 gets cancelled for 1,187 done. | No rival while turns are slow at two gateways (T-72). | A p99 of 2,982 ms, then 299, in a build that also had the change for losses |
| The same | A connection with so rare a turn compared each delay with one of another queue, and found a dip. | Such dips do not count. | 299, then 58 |
| Shallow queues | After a loss, TCP keeps the peer's answer waiting. That passed for a slow host, the reserve grew to 20 to 60 blocks, and more was lost. | A peer's lateness does not count for 1 s after a loss. | 270, then 13. Resent packets fell from 2% to none. |
| Tunnels | A packet costs much the same however full. A connection's own spacing cut its turns to a block or two, each with a ping. | A turn fills four packets. | 162 MB/s, then 171 to 189, in `tunnel:flat:x2`. With TCP alone it is 288. |
| Virtual machines | The reserve grew until the queue was as long as TCP's. | It does not grow where the empty round trip is 0.5 to 3 ms. | See below. |
| [Uploads that timed out](bugs/uploads-time-out-on-full-links.md) | Their earlier blocks waited at the gateway. | T-72 | 20 errors, then 0 or 1 |

Connections also pool their first signs of a long queue, a pause lasts until our own sockets have drained, and an upload on a full network keeps its last replica. None of those has a gain measured by itself.
A small reserve grows faster, which raised the model's least share from 0.11 of a fair one to 0.29.

On sixteen machines that lost 30 to 57% of their CPU, a trial build ran once with each set of constants:

| p99 of gets, ms; MB/s | Links of 1 Gbit/s, at 95% | Tunnels alone, flat out |
|---|---|---|
| `5bd4df9f` | 1,581; 250 | 324; 807 |
| The reserve as it was | 164; 244 | 328; 685 |
| A half to a quarter of its allowances for noise | 106; 249 | 279; 812 |
| No growth | 89; 238 | 164; 714 |

What was then committed is not quite the last row. With no growth the model's tunnel kept 88%, and its test asks for 90. So the target there is 7.4 ms and not 5.4, and every window goes by the least of three delays.

## Wrong guesses

- **Credit from before the queue was found keeps it full, with thousands of connections.** The network's queue was 5 ms while gets took a second. The wait was in the gateway, behind the rivals.
- **Uploads starve there, with 19% of the link.** That is all that the scene offers.
- **Shallow queues pass for somebody else's.** No foreign queue was ever measured in them.
- **The crowd spaces its members' turns, so they need no spacing of their own.** In the model, a slow link then had a queue of 1.5 s. With spacing but whole turns, a narrow link among wide ones had 22 ms.

## The runs

Most of the benchmark's runs are of a release build without LTO, from just before the change for tunnels and one for small puts, neither of which those scenes reach. The others are of `290f9948`.

- Nine runs were left out, because other programs filled their cores. `gateway:flat` had a p99 of 165 ms in those, and 93 with `fb6e23aa`. `none:gets` had 90% of the bytes of `:unpaced`, which was not run again.
- So was one pair of `none:puts`, in which both builds filled the rig's disk.
- `rack:flat` once had 5.7 ms, and `storage:flat` 39. In pairs, `fb6e23aa` now had 28.5 and 20.7 against 14.7 and 17.3, and 281 against 159. So that is the machine.
- In `gateway:flat` it had 18.4 against 24.7, and 84 MB/s against 71. That is one pair, and may be a real cost. In `far:flat` it had 147 against 162, and 68% of the link against 66.
- One trial of `rack:flat:many` had an election, after the leader had stalled for 89 ms on full cores.

## What is left

- **Gateways that lose half of their CPU carry almost nothing.** On the whole farm the six worst sent 1 to 6 GB, where the median sent 26, and downloads timed out. Their windows were not recorded. There are two suspects, both from this change.
  Behind tunnels, nothing now widens a window that meets noise of 7 to 17 ms. And a turn is spaced by the blocks that were given, though four of those gateways used only a quarter to a sixth of them.
- **Storage nodes' links** miss by three times or more. With no growth of the reserve the p99 was 41 ms against 54, so most of the cause is elsewhere. One run in three still had needless repair.
- **A link of 80 ms** keeps a queue of 35 ms, and in runs of 8 to 12 s under 80% of its rate. That was not traced.
- **At 10 Mbit/s** the queue stays full, perhaps with credit from before it was found.
- The rule against rivals has no test but the benchmark. Disks are not paced, and `bench/links` was not run again.
- **Nothing was deleted.** With BBR the pacer gave 20.9 ms against CUBIC's 15.5, and CUBIC is also chosen for its CPU. The pacing of resumed transfers acts before any queue can be found, and spares cores. It was not tried without.
