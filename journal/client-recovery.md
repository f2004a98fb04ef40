# A client leaves a silent gateway only when another answers

When a gateway has not answered a ping for 600 ms, the client dials another. It moves only if that
handshake completes while the first gateway is still silent. So a pause of the client, of the
network or of all gateways at once does not make it drop its connections.

**Status:** decided in the first version, and still in force. A gateway that is only slow [is now
left too](peer-health.md). Other entries say [which gateway a connection belongs
to](assigning-gateways.md), [when a write's outcome is unknown](unknown-outcomes.md), and [how an
upload resumes](resuming-uploads.md).

## The problem

A gateway keeps no state, so surviving its death is the client's job. The targets were that no error
reaches the application, a paused gateway costs a small operation 1.5 s at most, a long upload sends
at most 128 MiB again, and 2,400 dropped connections are back in 3 s. All of that must hold within a
fixed memory budget, with 127 of a connection's 128 streams stalled.

Figures are from release builds on loopback (2 gateways, 3 storage nodes, 2 catalog shards), on 32
cores that other work kept at a load average of 50 to 130. Counts are solid; times are noisy. The
losing policies are in `a0bd651`, behind `KEELHAUL_TRIAL`, and `c3c45a9` removes them.

## When to give up on a gateway

A paused gateway sends no reset, so only a clock can notice it, and a short clock mistakes every
short pause for a death. Each mistake costs a handshake and restarts up to 128 operations, just when
the machine is least able to bear it.

- **Silence alone** (`silence-alone`): close the connection when a ping has gone unanswered for 600
  ms.
- **Silence, then a race** (kept): at 600 ms, dial *another* gateway, and move only if that whole
  handshake completes while the ping is still unanswered. This shows that our machine and network
  are fine and that somewhere better exists. With one gateway nothing is dialled, and with all of
  them slow nothing moves.

With 32 connections under light load, and both gateways frozen together three times for 1.3 s (two
runs each):

| Policy | Connections given up, of 96 chances | Attempts retried | Read p99 |
|---|---|---|---|
| silence alone | 96, 96 | 1,684, 1,702 | 1.37 s, 1.34 s |
| silence, then a race | 1, 16 | 10, 456 | 1.37 s, 1.35 s |

Giving up early gained nothing. The race is not perfect, probably because one gateway can wake and
complete a handshake before the other has worked through its socket to the ping.

We had planned to move work off a suspect connection while leaving it open. That needs one more
branch in every wait of every stream. After the race a false alarm is rare, so the pool simply
aborts the connection, and streams recover as from any loss.

With one of two gateways paused for good, the p99.9 of small operations was 0.87 to 0.96 s in three
runs, with no error: 250 ms to the ping, 600 ms of silence, and the rest. With one killed, it was
0.24 s.

**Topic:** Failure, repair and collection. Leaving for silence alone dropped every connection at each short pause.
