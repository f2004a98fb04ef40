# An etcd member that started asked both others how far their logs went

A catalog member that started asked both other members for the end of their logs, and did not vote
for a candidate with less. That kept a member with an old or empty disk from undoing saved writes.
The rule was built around etcd, by filtering its messages.

**Status:** decided in the first version. **Replaced** by [the rejoin term](../rejoin-term.md), because
the rule here could stall after one lost disk, and did not extend to five members.

## The problem

Raft trusts each member to remember its votes and the entries that it acknowledged. A restored or
replaced disk breaks that, and etcd does not notice. With members L, A and B:

1. B is down. L and A save 100 writes.
2. L dies. B returns. A returns with an old disk, or none.
3. A and B are a majority and elect a leader. The 100 writes are gone.

`TestP1b_AMemberThatVotesWithABadDiskLosesWrites` plays this with the rule switched off, and loses
100 of 100, for either disk. The same sequence with the rule loses none.

An empty disk is easy to see. An old one is not: any mark that we put on the disk comes back with
it, and a mark elsewhere on the machine comes back with a restored machine. So **every start is
suspect**, and whatever we do happens on every restart. It has to be cheap.

Every design also has to hear from **both** other members. If A hears only from B, it cannot tell
the sequence above from an innocent one in which L saved nothing. The designs differ in what they
need after that.

## The options

| Property | Replace the member on each start | Wait until the other two commit, then start etcd | Ask both, and filter Raft's messages |
|---|---|---|---|
| Needs of the other two | Up together, with a leader | The same | One answer from each, at any time, in any state |
| An ordinary restart | Copies the whole shard | Replays the missed entries | Replays the missed entries |
| Power cut of all three | A second procedure | A second procedure | The same rule |
| Crash half-way | A half-changed membership to repair | Start again | Start again |
| Votes before catching up | No | Yes | No; one exception below |
| Old disk, same leader | Fine | etcd panics | Detected, and repaired |
| Uses only etcd's public API | Yes | Yes | No: four private fields |

A trial before the project began, which is not in this repository, tried the first two by hand, and
neither lost writes with two healthy members. Only the third was built here, so this table is
argument and not measurement. What decided it was the power cut. The first two cannot work without a
quorum, so they need another procedure, which compares logs offline, agrees on who starts, and must
itself survive crashes; for the first, also with a membership that was changing when the power went.
That code would run rarely and matter most. The third has one path, which every start takes.

## The rule

Every promise that a member made answered a request from another member. A vote in term t went to a
candidate that had reached t. An acknowledged entry came from a leader that had it. If this member
led, what it committed is on a follower too. So **the other two, asked at any time after this member
started, know a bound on all that it may have forgotten.**

etcd is loaded but hears nobody. The member asks both others for their term and the end of their
log, and takes:

- `Term`, the higher term. Raft is moved to it, so it ignores deposed leaders, and the member grants
  no vote in that term. It cannot vote twice.
- `Floor`, the better log. It votes for no candidate with less, does not stand until it has as much,
  and answers no client before then.
- `VoteFrom`, the worse log. Until its own reaches that, it does not vote at all.

Then its peers' messages are let in through a filter that we called the *gate*
(`internal/rejoin/gate.go`), and ordinary Raft brings it up to date. The gate only drops messages.
The two that we make up, "there is a later term" and "your election timer has expired", are things
that Raft must tolerate at any moment. So we add no consensus of our own, and a slip in the gate can
at worst bring back stock etcd's behaviour or a wait.

**Why it is safe.** Suppose at most one of the three has forgotten anything. If it is not this
member, the gate only withholds, and that is always safe. If it is, both of the others, its
*witnesses*, are sound. Every entry that was committed with this member's help, or still may be, is
in a witness's log, so by Raft's own argument any log that is at least `Floor` holds it. The member
therefore votes only where it would have, had it forgotten nothing. A witness that is still catching
up passes its floor on, so faults that follow one another are covered too.

**The exception.** After a power cut one log is the longest, and nobody can catch up until there is
a leader. Somebody who lacks the last entries has to vote, and no one can tell whose disk is old.
`VoteFrom` makes that the second best, which may vote only for a log proved complete. The member
that lags most, as an empty one does, never votes. With a leader alive the returning member is
behind both others, so it catches up first.

**Its price.** If the shard loses its leader while a member is still behind both others, it waits
for the dead member to return, though `Floor` alone would make a vote safe. We kept "catches up
before it votes" over that. If it is the follower that dies, the leader keeps its place on the
rejoiner's acknowledgements, provided that they have begun.

## What the simple version misses

**The leader remembers what the member has forgotten.** It believes that the member holds entry 100,
and never lowers that belief within a term. Its heartbeat says "commit up to 100". A shorter log
panics. Worse, an old log that is long enough, but holds entries that were later overruled, would
commit them silently. The gate drops such a heartbeat unless the log provably matches, and makes the
leader stand again at once, which resets its beliefs. An intact disk passes the check, so a plain
restart causes no election.

**A leader sends before it writes.** Its disk may not yet have the entry that the old process
acknowledged. The first idea was to report what it had sent. But if it then crashes, the floor is an
entry that nobody has; witnesses pass floors on, and the shard never elects again. So a witness
waits until all that it has sent is durable, and reports that.

**Messages outlive their sender.** A vote request from before the crash may still sit in a paused
peer's socket, and arrive after that peer has answered the new process. Each process has a random
run id. A witness closes every link to the old run before it answers the new one, and accepts only
the run that answers at the configured address.

**A half-made member can be its own majority.** etcd applies the three entries that name the members
while it is still writing them. A crash there can leave an empty log and a database that names only
this member, which would elect itself with no message for the gate to drop. This was found by
reading the code, after the crash tests had passed. A folder is now thrown away unless it is marked
as having all three on disk.

**etcd panics on another goroutine** when its database is unreadable, so `recover` was not enough;
the test with a damaged disk showed that. A hook in its logger catches it now. The files are set
aside only after both other members have shown that they have theirs.

## Members have names, and not addresses

etcd knows each member by an address that cannot be dialled, and we link it to the real one from the
config. So it hears nothing until the gate is in place, and three more things follow:

- Member ids and the first log entries are the same whenever they are made. An empty disk is just
  the oldest disk, and has no path of its own.
- Replacing a machine is an empty disk at a new address. The membership never changes, and the run
  id shuts out the old machine.
- Making a shard is a separate act, `--create`, which marks a folder as having promised nothing.
  Three empty folders wait; they never become a new, empty shard.

The cost is that we use `etcdserver` directly and not the `embed` package, and reach four private
fields by reflection (`internal/engine/internals.go`). They are checked by name and type, so an
upgrade that moves one fails every test. A fork would need the same care at each upgrade, and a
proxy would decode and copy every message.

## Figures

Three members on one shared 32-core machine, loopback, real syncs; single runs. In the tests a
restarted member of a small shard logs "serving" about 50 ms after "starting", with 50 ms
heartbeats. With 5 million keys (about 64 bytes each, with 50-byte values) and 800 commits a second
(`BenchmarkRejoin`):

| Disk | Serving again after | Commit p99 meanwhile | Failed commits |
|---|---|---|---|
| Empty | 32 s | 31 ms | 0 |
| Intact | 46 s | 24 ms | 0 |

We expected the intact disk to win. But while it rebuilt its index it fell more than the 10,000
retained entries behind, so it was sent the database and rebuilt the index again. Keeping the disk
pays on small or quiet shards only. More retained entries would prevent that, but etcd counts them
and not their bytes, and one entry can be 128 commits.

## Limits

- A member that restarts while another is dead waits, even with a perfect disk. This follows from
  the problem, not from the design.
- Two disks that go bad together are beyond three copies. Two empty or damaged ones are noticed, and
  wait for an operator. An old one cannot be, so old plus old, or old plus empty, can lose writes
  that the third never had.
- A machine restored with its memory is the same run, and is not noticed.
- etcd checksums its log but not its database. [Another entry](etcd-row-checksums.md) says what was
  done about that.
- The power cuts in these tests are SIGKILL, which keeps the page cache. They test the rule; [the
  fault suite](../fault-suite.md) tests etcd's syncs.
