# How the client rides through failures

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
times the mean. Moving to the least loaded needs fresh figures, and can flap. Instead each place in the pool has a *home*, dealt
round the sorted list from a random start. A place that is away tries to go home every 2 to 4 s, and its old connection finishes
its streams. So a returning gateway gets back the connections that it lost, and a new one takes its share from each of the others.

Clients in one process deal from one counter, which makes a benchmark's spread exact. Separate processes do not, so for a real
farm the spread is little better than random. That is not solved.

Our first ranking put home first again two seconds after it had failed. A paused gateway's kernel accepts connections, so each
later redial would have hung until the hedge (a second dial, after 1.5 to 3 s). Now a gateway that has failed comes last until it
has answered again, and only a place that already has a connection tries it.

In `storm.toml`, 99% of 2,400 connections were back in 0.58 s, and in 1.48 s when one gateway was killed as well. A first run,
at a load average of 136, took 3.03 s, which misses the target. In that run and in the one with the kill there was no error, but
small operations then took 10 s and more until the paced streams ended. In the second they were waiting inside the gateway,
whose budget was full. That is open.

## Checking a checkpoint without reading it

A resumed upload must not build on a checkpoint of other bytes. Reading the prefix again proves it, but at 7 GB of an 8 GB master
that is the cost that resuming was meant to save. Keeping the running checksum at every block costs memory, and a pipe cannot be
read again at all.

The client keeps one number: the checksum at the furthest point that it ever read to. It takes the gateway's checksum on trust,
goes on from there, and on passing that point must arrive at the same number. The bytes in between had to be sent again anyway.
The same test catches a source that changed between attempts. Only a new process, which has no such number, reads the prefix.

A 1,200 MiB file whose gateway was killed read 19, 34 and 51 MiB again. One whose client was killed after 400 MiB, and run again
with the same key, sent 1,216 MiB in all.

Reading the gateway's side showed a hole: after a mismatch the useless checkpoint stayed, so the new body could make none of its
own. `Put.start_over` throws it away. A pipe never uses it, since it could destroy the checkpoint of a twin that cannot go back.

## How much a pipe keeps

A pipe's blocks stay in memory until a checkpoint covers them. Two choices matter: its share of the budget, and when it asks.
Three runs each; times in seconds, checkpoints in brackets.

| | 400 MiB, budget 256 MiB | 200 MiB, budget 16 MiB | The same, over 60 MB/s and 10 ms |
|---|---|---|---|
| a file, for comparison | 1.2 to 1.7 (12) | | 3.66 to 3.77 |
| a stream's share (`stream-share`) | 0.9 to 2.2 (55) | 4.7 to 6.5 (398) | |
| a connection's share, asking when full (`ask-when-full`) | 0.8 to 1.8 (12) | 0.9 to 1.7 (28) | 4.28 to 4.43 |
| a connection's share, asking at half (kept) | 0.8 to 1.9 (12) | 1.2 to 1.5 (52) | 3.67 to 3.86 |

A stream's share is a twentieth of the budget, and every checkpoint ends a chunk, so it litters storage even when it costs no
time. Pipes now have a tenant of their own in the budget: together they can take most of the surplus, but never all.

We expected asking early to win everywhere. On loopback it wins nothing and doubles the checkpoints, and we nearly removed it.
It pays when the link is the limit: a pipe then runs as fast as a file, where asking when full leaves the link idle for each sync
and commit, and takes 16% longer.

There is no deadlock because a pipe that holds blocks never waits for memory, only for a checkpoint, which needs none of ours.
An idle pipe asks for one when others are short. A 4.3 GiB pipe peaked at 98 MiB resident.

## Stalled downloads

Nobody polls a stalled download, so one task for each client sweeps them when memory is short. It cancels the stream, which frees
the slot too, and the next read opens another at the same offset of the same version. A task for each download would have been
307,200 tasks. The stream sits behind a lock that is held only during a poll, so even an abandoned `next()` pins nothing.

Our first test of this passed with the sweep switched off (`no-sweep`), even with a budget of 2 MiB: shares shrink as memory fills,
so the last stream still moved, only more slowly (5.2 s against 1.8 s). The test now also demands that a stalled download is
dropped, and fails without the sweep.

A `Download` is 424 bytes and its `next()` 224; a `put` of `Bytes` is 2,080. Paths that are rarely taken are boxed.

## Failed, or unknown

An attempt is in doubt only if its end mark left and no definite answer to *that attempt* came back. The stream is cancelled
before we look, or a queued end mark could leave just afterwards. Counting every attempt that sent an end mark would have made
"no such bucket" unknown for each small put, whose end mark leaves with the request. Once one is in doubt, only an answer from a
receipt settles it.

An empty retry budget slows retries to one or two a second; it does not fail them. Failing would turn a catalog election into
errors in the application.

## The command line

`cp` catches SIGINT only when it has temporary files to remove. In `encoder | keelhaul cp - ...`, Ctrl-C kills the encoder too, and
a handler would race with the end of file that follows, which looks like the end of the body. Dying at once cannot lose that race.
An encoder that crashes by itself still looks like one that finished: `--size` is the only defence.

`cp -r` moved 20,000 thumbnails (339 MB) up in 2.1 to 4.4 s, and down in 1.9 to 3.5 s. We guessed that the download's three
blocking calls for each file were its cost, and made them one. It took 2.2 to 3.5 s, so we did not keep that.
