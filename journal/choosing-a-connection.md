# Small operations go to the connections that answer quickly

A client gives each connection a cost, which is its recent peak latency times its outstanding
requests, and sends no small operation where that cost is over twice the least. Transfers do not
follow the cost. A connection that the application names is only preferred, so no call waits long
beside a free slot.

**Status:** decided in the second version, and in force with [another cost](leaving-slow-gateways.md). It adds to
[the measure of a peer's health](peer-health.md), which still decides when a connection is replaced.

## The problems

[Runs on separate machines](the-large-run.md#the-rehearsal) left three findings.

1. With no fault, a range of 4 MiB sometimes waited up to 20 s.
2. Small operations stayed slow for 8 to 12 s when a gateway was cut off, or its link was slow.
3. On an earlier run, of 159 machines, noisy machines served most of the slowest reads.

A client had only one way to avoid a gateway: to *eject* it, after three pings in a row were 50 ms
late. A machine that stops for 30 ms at a time seldom does that. One that is ejected gets its whole
share back when its cooldown ends, and has to be found out again.

## The range that waited

The workload's format puts every class on every connection, so the load generator names a connection
for each call, and in `farm-cluster.toml` slow and stalled streams hold 116 of its 128 slots. The
library let small operations leave the named connection of an ejected gateway. But every get counts
as small until its head comes, so **slow downloads left too, and filled the other connections.** A
range there found only [a reserved slot](reserved-slots.md), was too large for it, and then had to
wait on its own connection for a slow stream to end.

The histories confirm it. A connection should have 76 downloads. With one gateway of three stopped
for 60% of the time:

| | `--scale 0.8`: before | after | `--scale 0.4`: before | after |
|---|---|---|---|---|
| Most downloads on one connection | 109 | 76 | 105 | 76 |
| Attempts at ranges that were cancelled | 63 | 0 | 15 | 0 |
| Longest range, ms | 1,647 | 141 | 5,177 | 52 |

The wait grows with the life of a slow stream, and goes on after the noise has ended. We did not see
it reach 20 s.

The load generator keeps to its format, so the library was wrong: it let some calls leave their
connection, and gave those that they displaced nowhere to go (P5.j). Now a transfer that has no slot
after half a second asks the other connections. And a download whose read-ahead is limited, or the
large rest of one that resumes, no longer counts as small.

**This is not why `farm-full` [fell behind on one
gateway](runs/overload.md#the-whole-farm-on-one-gateway).** A pool with one gateway
ejects nothing. With 200 of its clients on eight cores, both builds delivered 99.9% or more of every
class. On three cores both collapsed alike, and ranges most of all, to 1.1% and 1.3%. That is how a
shortage of CPU looks.

## The rule

Only the last option was built.

| Option | Verdict |
|---|---|
| Eject for less lateness | Every gateway that is busy for a moment would be ejected, and its small operations cancelled. Pings also say nothing of a gateway that is cut off from storage. |
| Fewest open streams, as for transfers | A few waiting requests are lost among a hundred slow streams. |
| Fewest outstanding small operations | A farm's connection has 11 a second, so the count is nearly always zero. |
| Send each small read to two gateways | It would also rescue the reads that meet a stop, but adds work when there is least to spare. |
| **Outstanding requests, weighted by peak latency** | Chosen. It is the *peak EWMA* of Finagle and Linkerd. One slow answer is enough, and it needs no threshold in milliseconds. |

We changed four things in the usual rule.

- **The age of outstanding requests counts as a latency.** A gateway that is cut off gives no answer
  to learn from, and says so only after 1.5 s.
- **Pings count too.** They cost no caller anything, and keep a slow gateway's peak from fading.
- **A refusal counts as the slowest answer,** or a gateway that fails fast would attract everything.
- **Connections within twice the least cost are equal,** and streams or the application's choice
  decide among them. That keeps the balance, and no gateway gets all that another loses.

The two functions that chose a connection, with their special cases for named connections and
retries, became one that gives each connection a delay. Ejection stays: it takes back what is
already waiting on a slow gateway, and leads to a new connection.

## Figures

These are release builds of `8161ede`, and of that with the change in `9f43737`, with 7 storage
nodes and everything on eight cores of one machine, and the disks in memory. Other work kept its
other 24 cores busy, at a load average of 27 to 32. The load is `farm-cluster.toml` with 9 or 16
clients and fewer, smaller objects. Each figure is one run's p99 of small gets in ms, from 2 s after
the fault began until its end, and with no fault it was 4 to 5. No call failed.

| Fault | Before | After |
|---|---|---|
| A gateway of four stops for 30 ms in every 110, on average | 63 | 4.7 |
| A gateway of three stops for 120 ms in every 200 | 117, 23 | 6.3, 4.8 |
| A gateway's link has 200 Mbit/s and 1% loss | 7.6 | 4.9 |
| A gateway is cut off from the catalog | 4.3 | 4.6 |
| The same from storage | 15 | 15 |
| A storage node stops for 30 ms in every 110 | not run | 4.2 |
| A storage node's link has 200 Mbit/s and 1% loss | not run | 3.8 |

- **The first two seconds** are where a slow link and a cut differ. The link gave 326 and 268 ms
  before, and 88 and 6 after. A cut gave about 1,650 and 750 before, and 1,750 and 6 after: the few
  calls that it catches still wait for the gateway's notice, but no others join them.
- **Shares** stayed within a tenth of even with no fault, as before. A noisy gateway's fell from a
  third to none in a second, and was back 3 to 4 s after the noise.
- **Storage nodes needed no change.** Gateways already choose copies by the time spent waiting, and
  hedge. Ranges did suffer: their p99 went from 29 ms to 64 with the stops, and 116 with the link.
- **The Go client** has the same rule. With the first fault above, its p99 was 21 and 7 ms before,
  and 5 and 6 after. It gained less, since with few streams open their number was already a guide.

Even loads lost nothing that these runs can show. The first two rows were taken at a load average of
41 to 63, so they are rough.

| | Before | After |
|---|---|---|
| `small-get` on four gateways, thousands a second | 37.0, 36.2, 36.8 | 33.2, 35.8, 39.6 |
| `bulk-get` on four gateways, MB/s | 2,359, 2,522, 2,629 | 2,505, 2,433, 2,565 |
| `farm-mix` on one, small get p99, ms | 3.1, 3.8 | 3.2, 4.3 |

## A wrong guess

At first the half second ran from the start of an attempt. After all servers had been down for 2 s,
it had long passed for every transfer, so all raced for the slots of each new connection. Half of
the 144 connections ended up full, and small gets' p99 was over 50 ms until 11 s after the fault. It
now runs from the welcome of the transfer's own connection, if that is later. None was then full,
and the time was 7 s in two runs, against 6 and 9 s before this work. For about 4 s of that, no
server answers.

## A mistake: we changed a test that was right

With the new rule, the Go client failed `TestDownloadsLeaveAGatewayThatStaysSlow`, which delays each
frame from one gateway by 200 ms. `11d9b87` changed the test's scene, and added pauses of 100 ms to it,
when it should have changed the client. A review ran the old scene, which failed seven times of seven,
and found that the new one still failed one time in three. The test is now as it was.

The rule had uncovered two faults. A trace of the monitor's samples showed the first, which we had
not guessed.

1. **The Go client took the slowness for the usual round trip.** A ping's lag is its time less the
   best that the connection has seen, and the first ping was sent only after 250 ms. If the gateway
   was slow by then, the best was 200 ms, and the lag under 1 ms. Before the rule, small operations
   kept arriving, and pings were late because they queued behind the answers. Now the client pings as
   soon as it is welcomed, as the Rust client always has.
2. **In both clients, a connection that was passed over had too few pings to be judged.** One with no
   streams is pinged every 3 s in Go and 5 s in Rust, but a gateway must be seen to be slow for 2 s on
   end. Now a ping that lags by 50 ms is followed by another, at the pace of a busy connection.

| Runs that passed | The restored test | A new one with no download, in Go | The same in Rust |
|---|---|---|---|
| With only the first ping | 3 of 3 | 0 of 3 | 0 of 3 |
| With only the further pings | 2 of 3, in 13 s | 0 of 3 | |
| With both | 20 of 20, in about 3 s | 20 of 20 | 5 of 5 |

## What is left

- **When transfers leave a gateway that is cut off,** about 4 s after the cut, they all go at once,
  and uploads send their bytes again. With 36 clients and one gateway of three cut off, small gets'
  p99 rose from 7 ms to about 260 in that second, and to 50 or more for up to four further seconds.
  The other gateways then have half as much work again, so no choice among them helps.
- The slow link here had no added delay, for lack of a way to make one. Nothing has been run on
  separate machines.
- A get of a large object goes where small operations do, unless its read-ahead is limited. Many
  slow ones can thus fill the quick connections, and leave small operations only the reserved slots.
- The Go client asks one connection for a slot, and waits there.
- A gateway that is already slow when a connection is made shows no lag on it. Small operations pass
  it over, but the connection is not replaced.

**Topic:** Failure, repair and collection. Ejection missed noisy machines, and let slow downloads fill the other connections.
