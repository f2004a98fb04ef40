# When a client leaves its gateway

A client leaves a silent gateway only if another gateway completes a handshake while the first is still silent. Each connection
has an assigned gateway, to which it returns when it can. A write is reported as unknown only if some attempt sent its whole
body and got no definite answer.

Later changes: gateways now [make the assignments](range-moves.md#what-we-got-wrong), a gateway that is slow
[is left too](peer-health.md), and refused operations [wait for a retry budget](overload.md).
[Resuming uploads](resuming-uploads.md) and [stalled downloads](stalled-downloads.md) have entries of their own.

## The problem

A gateway keeps no state, so surviving its death is the client's job. The targets: no error reaches the application, a paused
gateway costs a small operation 1.5 s at most, a long upload sends at most 128 MiB again, and 2,400 dropped connections are
back in 3 s. All inside a fixed budget, with 127 of a connection's 128 streams stalled.

Figures are from release builds on loopback (2 gateways, 3 storage nodes, 2 catalog shards), on 32 cores that other work kept
at a load average of 50 to 130. Counts are solid; times are noisy. The losing policies are in `a0bd651`, behind
`KEELHAUL_TRIAL`, and `c3c45a9` removes them.

## When to give up on a gateway

A paused gateway sends no reset, so only a clock can notice it, and a short clock mistakes every hiccup for a death. Each
mistake costs a handshake and restarts up to 128 operations, just when the machine is least able to bear it.

- **Silence alone** (`silence-alone`): close the connection when a ping has gone unanswered for 600 ms.
- **Silence, then a race** (kept): at 600 ms, dial *another* gateway, and move only if that whole handshake completes while the
  ping is still unanswered. This shows that our machine and network are fine and that somewhere better exists. With one gateway
  nothing is dialled, and with all of them slow nothing moves.

With 32 connections under light load, and both gateways frozen together three times for 1.3 s (two runs each):

| | Connections given up, of 96 chances | Attempts retried | Read p99 |
|---|---|---|---|
| silence alone | 96, 96 | 1,684, 1,702 | 1.37 s, 1.34 s |
| silence, then a race | 1, 16 | 10, 456 | 1.37 s, 1.35 s |

Giving up early bought nothing. The race is not perfect, probably because one gateway can wake and shake hands before the other
has worked through its socket to the ping.

We had planned to move work off a suspect connection while leaving it open. That needs one more branch in every wait of every
stream. After the race a false alarm is rare, so the pool simply aborts the connection, and streams recover as from any loss.

With one of two gateways paused for good, the p99.9 of small operations was 0.87 to 0.96 s in three runs, with no error: 250 ms
to the ping, 600 ms of silence, and the rest. With one killed, it was 0.24 s.

## Where each connection goes

Dialling at random would give 40 gateways 60 connections each, give or take 7.7, so the fullest would be near the limit of 1.3
times the mean. Moving to the least loaded needs fresh figures, and can flap. Instead each of a client's connections is
*assigned* a gateway, by going round the sorted list from a random start. One that is elsewhere tries to return every 2 to 4 s,
and the old connection finishes its streams. So a returning gateway gets back the connections that it lost, and a new one takes
its share from each of the others.

Clients in one process take their assignments from one counter, which makes a benchmark's spread exact. Separate processes do
not, so for a real farm the spread is little better than random. That was [solved later](range-moves.md#what-we-got-wrong).

Our first ranking put the assigned gateway first again two seconds after it had failed. A paused gateway's kernel accepts
connections, so each later redial would have hung until a second dial was made, after 1.5 to 3 s. Now a gateway that has failed
comes last until it has answered again, and is tried only by a connection that is working elsewhere meanwhile.

In `storm.toml`, 99% of 2,400 connections were back in 0.58 s, and in 1.48 s when one gateway was killed as well. A first run,
at a load average of 136, took 3.03 s, which misses the target. In that run and in the one with the kill there was no error,
but small operations then took 10 s and more until the slow streams ended. In the second they were waiting inside the gateway,
whose budget was full. [Small requests now have a part of it](gateway-speed.md#overload).

## Failed, or unknown

An attempt is *in doubt*, which means that it may have taken effect, only if the mark that ends its body left and no definite
answer to *that attempt* came back. The stream is cancelled before we look, or a queued end mark could leave just afterwards.
Counting every attempt that sent an end mark would have made "no such bucket" unknown for each small put, whose end mark leaves
with the request. Once one is in doubt, only the result that the catalog has stored for the write's key settles it.

An empty retry budget slows retries to one or two a second; it does not fail them. Failing would turn a catalog election into
errors in the application.

## The command line

`cp` catches SIGINT only when it has temporary files to remove. In `encoder | keelhaul cp - ...`, Ctrl-C kills the encoder too, and
a handler would race with the end of file that follows, which looks like the end of the body. Dying at once cannot lose that race.
An encoder that crashes by itself still looks like one that finished: `--size` is the only defence.

`cp -r` moved 20,000 thumbnails (339 MB) up in 2.1 to 4.4 s, and down in 1.9 to 3.5 s. We guessed that the download's three
blocking calls for each file were its cost, and made them one. It took 2.2 to 3.5 s, so we did not keep that.
