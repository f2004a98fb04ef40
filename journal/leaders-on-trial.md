# A leader is replaced when it fails a trial that another member passes

A caller whose requests are late has each member do a leader's round trips, with no queue and no sync. A follower that
does them far sooner claims the lead. And a write waits for any majority's disks, so a leader's own disk is no cause for an election.

**Status:** in force. [A later change](a-window-for-small-work.md#elections) ended most of the needless elections on a starved machine. It replaces
[the comparison of commit times](slow-leader.md), and the leader's search for a member that reaches more witnesses. Its times now [follow the round trip](long-round-trips.md).

## The problem

A leader that failed by halves kept small operations waiting for up to 5 s. It judged itself, by pings and by the shorter of its last
two syncs, six rounds in a row. Its witnesses had a second, slower rule. Neither knew whether any call was late.

## The leader's disk

| Option | Verdict |
|---|---|
| Hand over when a sync has taken 50 ms | Not built. Real disks do that often, and each time would cost an election. |
| A later raft-rs, which can apply what it has not persisted | We build on 0.7.0, which cannot. |
| **Read the committed entries from raft-rs's log ourselves** | Built, in 20 lines. |

We had expected a store that is ahead of its log to be the hard part. But a member that stops just after it has copied a store is
in the same state, so the code for that start existed. The only new rule is that the log is not trimmed past what raft-rs counts as applied.

## Who judges

The leader cannot: if it is cut from its gateways it sees an idle shard. A caller sees late requests, but those are also what overload looks like.
So lateness only starts the trials, which skip the queues that load fills. The follower first asks the leader, since with one member dead
nobody can be elected against it. If the leader is deaf, the followers ignore it for half a timeout and elect one of themselves.

## What it gains

The worst wait of a small operation, in ms. "Before" is three or more runs of `5bd4df9f`'s release build. "After" is **one** run of a debug build of
the **first** rule below, on a busy machine. The rule in force waits longer wherever it sees load, and has not been timed.

| The leader | Before | After |
|---|---|---|
| Syncs take 200 ms | 1,196 to 1,712 | 71 |
| Loses 10% of its packets | 1,012 to 1,540 | 205 |
| Loses 2% | 225 to 241 | **367** |
| Is cut from the storage nodes | 4,588 to 5,014 | 147 |
| Is cut from the gateways | 1,155 to 1,335 | 164 |
| Hears nothing | 410 to 498 | 180 |
| Has a link of 10 Mbit/s | 324 to 373 | 144 |
| Is paused | 218 at most | **289** |

The rows of a hung and of a stalling disk were under 250 ms, against 1,581 and 877. Needless elections fell within both rows that missed.
Shards of five, links with delay and full links were not tried.

## What failed

The hard part is a machine that is short of cores, where the leader is late because it works and the followers are quick because they sleep.
These runs had 18 processes on one core, and twice the load that they could serve, for about half a minute.

| Rule | Claims in a run |
|---|---|
| The first: wait 83 ms, or 16 usual requests, plus four times the follower's own hold-ups | Over 20 |
| Also eight of the follower's slowest trials, and any member's hold-ups | 8 to 19 |
| **Also give up for 2 s when a trial has waited 15 ms for a thread** | 0 and 1 |

- Giving up at any wait for a core went too far: with a load average over 200, the test of a slow link failed 4 times in 50. A slow link delays every trial, and load only some. So twelve slow trials
  with no such wait, and no quick one, now count whatever the load. The test then passed 120 times in 120, with a load average of about 100. With 50 of them at once on two cores it passed 30 times in 50, against none in 25.
  One run on one core, as above, then had three claims.
- We guessed that a member's hold-ups would show starvation. Raft's thread asks for short turns, and was 10 to 50 ms late while the leader's trials took ten times that.
- A trial first asked the other members over the leader's own connections. That missed a slow link *to* the leader, since Raft's answers come on the followers' connections. It now uses Raft's pings.
- A failed dial of a witness was kept for 250 ms, so a leader failed for that long after the storage nodes had started.

## Open

- With a load average of 200 to 300 on 32 cores, 4 of 15 test clusters had one needless election. Each leader had passed nothing for 190 to 310 ms, and the follower's slowest trial had taken
  at most 12 to 27 ms. A patience that grows with the square of that time would probably have spared all four. It would also keep a slow leader for longer on a busy machine.
- On one core, builds with trials served from 120 to 1,273 operations a second to 480 callers, and the last one 930. One run of a build without them served 1,068. The machine's
  noise was too great to tell what they cost.

## Why a sync of 200 ms made a put wait for seven

This is read from the code, and was not timed. A call waits up to one sync for one of the two entries in flight, one for the sync that is under way, and one for its own. A gateway's batch must be as large as those in
flight, or wait for them, which doubles that. A note that another shard leaves with the member takes the log's lock for one more. It no longer happens with one slow disk.
It still does if a majority needs that disk.

**Topic:** The catalog. Judge a leader by what its callers get, and tell load from a fault by a call that skips the queue.
