# A client's operation has one clock, which runs only while it waits for a gateway

An operation keeps the time that it has *left*, and spends it in one function. Getting further refills it, and blocks that move on its
connection give back what the present attempt has spent. Rust and Go run one table of cases (O-82).

**Status:** current. It replaces the deadline that callers moved by hand, and the six timeouts of [T-72](bugs/uploads-time-out-on-full-links.md).

**Topic:** Sharing connections and memory. A deadline that always ran needed an excuse for each kind of wait.

## The problem

The deadline ran all the time, and eight methods moved it, from 25 places. Each wait that was not a gateway's needed its own excuse. Where one was missing,
a sound transfer failed. Where one was too wide, a call never ended. Independent tests found three bugs of each kind, and the whole farm failed thousands of transfers with no fault.

## What went

The record of the process's pauses, the upload's second and later timeouts, its five reprieves, its look at its own queue twice a second, and the guess
from pings at whether a connection had a queue. A wait is now made of naps of a second at most, and one that ends a second too late costs nothing. That covers
Ctrl-Z and a future that nobody polls alike.

## The options

These were decided by reasoning and by the existing tests. None but the chosen one was built.

| Question | Option | Outcome |
|---|---|---|
| What does movement refill? | The whole timeout, for good | A put that is sent again moves its own connection, and so would [never end](bugs/retries-outlast-the-timeout.md). A call to a dead shard would last as long as its neighbours. |
| | **What this attempt has spent, unless its gateway then refuses it** | Chosen. A refusal shows that it was not waiting its turn. |
| | The same, but a refusal costs half of the timeout at most | Each call would get a retry, and a small one on a busy connection would last 45 s of 30. |
| What is movement? | Any block | Five bytes twice a second would keep a stuck download alive, which a test of Go's forbids. |
| | **Each 16 KiB, for a stream that has a head or blocks to send, or is a large download** | Chosen. A `stat` keeps its timeout on a busy connection. |
| | Only within one round of turns (T-41) | That bound is of the sender's scheduler. A gateway that waits for storage or for its cores does not keep it. |
| What of an upload whose source has nothing? | Ask the source for 100 ms when the time is up | The old way. A source that needed longer never answered. |
| | **Stop the clock, and listen to the source beside each wait** | Chosen. A source that can be read again never rests. |

## Wrong guesses

- **It does not matter which of the source and the wait is polled first.** With the source first, one that had failed dropped the wait before that had accounted for its attempt,
  and two definite failures became unknown outcomes. The existing tests caught it.
- **A download that gets no head needs no refill, since it has a rival.** A rival needs a free slot, and the farm's connections have none. 959 downloads timed out at a starved gateway.
- **A copy's half second of grace is one more excuse.** It lets the gateway's refusal settle the outcome, so it stays, but as a plain wait after the clock has run out.

## Cost

- A transfer whose own storage is away, on a connection that others keep busy, ends when its gateway refuses it. That can be 20 s after its timeout. One that a gateway forgot would wait for its deadline, or for a rival.
- An upload that is alone on its connection, and hears nothing for a whole timeout, now fails though its gateway says that its network is full.
- An upload from a source that can be read again, but stalls, no longer outlasts an outage that is longer than its timeout.
- Each operation allocates its clock, and one that waits wakes once a second.
