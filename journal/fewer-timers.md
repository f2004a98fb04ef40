# Timeouts are derived from a few named times

Each server crate has a `timers.rs` with a few named times, and each of those says what it trades.
Every other wait is one of them, or a multiple that is explained where it is used. Waits that must
change together therefore do.

**Status:** decided in the second version, and still in force.

## The problem

Each mechanism had brought its own constants. The catalog's client had three for "look again soon",
and `crates/chunks` had five of two seconds. Nothing said which had been measured, or which had to
change together.

## The result

The servers, the operator's commands and the load generator had 121 duration constants, and then
had 60. The transport, the client and what nodes share had 42, and then had 21; the client's are in
`crates/client/src/timing.rs`.

Waits that had the same purpose now have the same value. Most kept the one that they had, but these
changed:

| Wait | Before | Now |
|---|---|---|
| Between tries to complete a chunk that a node is already completing; and for all the tries | 50 ms; 5 s | 20 ms; 8 s |
| Between requests that an idle connection to a storage node close | 10 ms | 20 ms |
| Until a node's latency is forgotten | 30 s | 20 s |
| Between probes of a catalog member that is catching up | 50 ms | 20 ms |
| Between a gateway's checks of its tokens | 1 s | 0.8 s |
| Before a checkpoint is tried again | 500 ms | 400 ms |
| Before a listener that is out of files accepts again | 100 ms | 250 ms |
| For a gateway to dial a keeper | 2 s | 1.5 s |
| Before a group whose repair failed is tried again | 3 s | 2 s |
| For the other parts of a benchmark; and between looks for their results | 15 min; 250 ms | 16 min; 100 ms |

A node that has no cluster map complains at times that double, and a leader that is stopping waits
two election timeouts for its successor. Those two needed no constant.

The count overstates the gain a little: a multiple such as `ROUND / 2` is still a choice. What is
gained is that it moves with the time that it depends on.
Nor does it include about twenty times that are fields of a default config, or are written where they are used.

**Topic:** The servers' code. Each mechanism had brought its own constants.
