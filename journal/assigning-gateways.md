# Each connection is assigned a gateway, and returns to it

The first gateway that a client meets assigns a gateway to each of that client's connections, in
rotation. A connection that has had to go elsewhere tries to return every 2 to 4 s. So connections
are spread evenly, and a gateway that comes back regains those that it lost, with no figures of
load.

**Status:** decided in the first version, and still in force. The set-up is that of [the entry on
leaving a gateway](client-recovery.md).

## The options

Dialling at random would give 40 gateways 60 connections each, give or take 7.7, so the fullest
would be near our limit of 1.3 times the mean. Moving to the least loaded gateway needs fresh
figures, and can oscillate.

Instead each connection is *assigned* a gateway. When it returns there, the old connection first
finishes its streams. A new gateway takes its share from each of the others.

## Wrong guesses

**That clients could assign themselves.** At first each client took gateways in turn from the sorted
list, beginning at a random place. Clients in one process took their assignments from one counter,
which made a benchmark's spread exact. But separate processes did not, so for a real farm the spread
was little better than random: 600 of them gave the fullest of 40 gateways 1.30 and 1.33 times the
mean.

Now the first gateway that a client meets assigns it the next four. At first a client waited only
half a second for that. When 600 clients started against one address, that gateway kept 280
connections, which their uploads held there. A client that knows only one address gains nothing by
not waiting, so it now waits, and the spread is exact.

**That a failed gateway could soon be tried first again.** Our first ranking put the assigned
gateway first again two seconds after it had failed. A paused gateway's kernel accepts connections,
so each later dial would have hung until a second one was made, after 1.5 to 3 s. Now a gateway that
has failed comes last until it has answered again, and is tried only by a connection that is working
elsewhere meanwhile.

## More than 64 gateways

Among 100 gateways the busiest had 2.1 times the mean. We found two causes by reading.

- A welcome named only 64. A client took those that a later welcome named for new, and moved connections to
  them. A welcome now names as many as fit, which is about 400.
- A client that is configured with every gateway asked any of them, and each gateway counts by itself. With 72,
  each deals out under half a round, from a random place. Clients now ask one of the same four, so no
  gateway is assigned over four connections more than another.

One assigner would be exact, but would delay every new client by half a second if it hung. Starting each
gateway's count at its own place needs no change in clients, but we reckoned that it leaves 1.18 times the mean.
The Go client kept its first connection wherever it had asked, and now closes it unless it is assigned there.

## When every connection is lost at once

In `storm.toml`, 99% of 2,400 connections were back in 0.58 s, and in 1.48 s when one gateway was
killed as well. A first run, at a load average of 136, took 3.03 s, which misses the target of 3 s.
In that run and in the one with the kill there was no error, but small operations then took 10 s and
more until the slow streams ended. In the second they were waiting inside the gateway, whose budget
was full. [Small requests now have a part of it](small-requests-under-overload.md).

**Topic:** Failure, repair and collection. Random choice left the fullest gateway at 1.3 times the mean.
