# Followers suspect a leader early, by what they have measured

Raft's timeout stays at 500 ms. A follower stands before that if the leader's port refuses, or if it has been
silent for 175 ms or more, as the measured lateness and round trips require. We chose this over a shorter timeout.

**Status:** in force. [The design](../docs/design/catalog.md#elections) has the rules.

## The problem

At ef32bf44 a small operation waited up to 680 ms when a leader was killed, and 610 when it was paused.

## The options

| Option | What decided |
|---|---|
| `election_timeout=150ms` | A prototype gave 204 ms for a pause. But the same timeout ends a candidate's round and a leader's check of its quorum, and both wait for syncs. A disk that takes 150 ms would then elect nobody. Heartbeats wait for no disk. |
| After a refusal, followers stand two ticks apart | The prototype gave 52 ms for a kill. The first may have the shorter log, or ask before the second suspects, and each case costs more ticks. |
| All stand at once, and give way to the best | Taken. In two traced kills there was a new leader 5 ms after the link had ended. |
| Gateways probe every 5 ms | Four times the probes at a member that is in trouble. Instead the member holds the probe for the same 20 ms, and answers early with news. |
| Learning the wait from a deposed leader's next message | Not built. A leader that has handed over sends only pings, 250 ms apart, which would pass for lateness. Each member reports its own instead. |

A warm leader used to give a paused witness 100 ms, which alone was the whole target for a kill. It now gives it
three times what the others took. It still hears every domain but one, and a cold leader waits as before.

Three times was still too long. In a traced kill beside a paused storage node, there was a leader after 12 ms, and calls waited for 51.
The others' time is mostly the leader's own, for their handshakes. With a quarter more than that, the median trial's longest wait fell
to 30 ms (a debug build, at a third of the load; five trials before and four after).

## What the simulator found

Of 234 dead leaders, five were not replaced in time. In the one that we traced to the end, the leader's last
heartbeats came after the refusal, and both followers trusted it again. The server reports each refusal as it dials
again, and the simulator had reported only the first. It now does as the server does, and `refused_by` says that
drivers must.

Each of seven mutants of these rules fails within 600 histories.

## What was measured

[The figures](../docs/benchmarks/failover.md) meet the aims in the median trial and miss them in the worst, and ten
minutes of overload had two elections. With one cluster at half that load on six cores, three kills cost 30 ms at most, and
three pauses 216.

## What it costs

- Heartbeats are twice as frequent.
- A leader that stalls for over 100 to 175 ms, with no lateness before, is replaced. That costs a few syncs.
- After a stall of 110 ms or more, a pause in the next seconds takes the whole timeout to notice.

**Topic:** The catalog. A short Raft timeout would also have applied to syncs.
