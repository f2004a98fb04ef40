# A catalog member rejoins by moving its shard to a new term

A catalog member that starts may have an old or empty disk, and cannot tell, so it may have
forgotten votes and acknowledgements that it gave. It therefore moves a majority of the *other*
members to a new Raft term, which makes its old promises worthless. Until it has caught up, it votes
only for candidates whose logs are as up to date as those members' logs.

**Status:** decided in the second version, and still in force. It replaces [the earlier
rule](replaced/etcd-rejoin.md), which could stall and did not extend to five members. Its price is one quick
election whenever a member starts. Since then, an empty disk [counts for less](bugs/two-bad-disks-of-five.md)
as a witness, and a bare majority [goes by the notes](bare-majority-leaps.md).

## The problem

In Raft, time is divided into numbered *terms*, each with at most one leader, and a member ignores
messages from terms before its own. An entry of the log is *committed* when a majority has
acknowledged it.

Raft trusts each member to remember its votes and the entries that it acknowledged. A disk that was
replaced, or restored from a copy, breaks that. Take members L, A and B. B is down while L and A
commit 100 writes. L dies, and A returns with an old disk. A and B elect a leader, and the writes
are gone. No mark on the disk can show that it is old, so every start must assume it. In [the
simulator](shard-simulator.md), a shard with no rule for this fails in most runs.

Two new demands came with the new catalog. Shards may have five members, and five must serve again
after a power cut though one stays down, with no operator.

## Why the earlier rule had to go

Under that rule, a member that started asked both others, its *witnesses*, for their term and the
end of their log. It took the better log as a *floor*, and would not vote for a candidate with less.
A witness that was still catching up passed its own floor on. A witness also closed its connections
to the member's old process, which it knew by a random *run id* that each process draws, and a
leader forgot what that process had acknowledged.

**It stalls.** A member starts, and takes the leader's uncommitted entries as its floor. Then the
leader loses its disk. No log can ever reach the floor, and the floor is passed on, so one lost disk
needs an operator. A prototype of that rule on raft-rs stalled for good in 132 of 5,000 simulated
histories.

**It needs every other member.** The rule works by telling each holder of an old promise to drop it.
With three members both others are asked, so all holders are reached. With five, one of which may be
down, a member must go on after three replies, and the fourth member may be the one that matters:

- If it is the leader, it still holds the member's acknowledgement of an entry. A witness that
  replied without that entry then receives it. That makes three of five, so the entry is committed,
  and it is above the member's floor.
- If it is a candidate, it still holds the member's vote, in a term that no witness has heard of.
  The member can vote in that term again.

## The options

| Option | How it deals with old promises | Why not |
|---|---|---|
| Crash vectors, as in *Recovering Shared Objects Without Stable Storage* (Michael, Ports, Sharma and Szekeres, 2017) | Every message carries the latest known incarnation of each member. A quorum counts only if none of its replies is from an incarnation that another reply knows to be over. | It changes every message, and the counting of votes and acknowledgements inside raft-rs. We would own a fork of the part that we most want to leave alone. |
| Wait until the others commit something without this member | A new commit by a majority of the others outdates all that it promised. | After a power cut every member is waiting, so there is no such majority. It needs a second procedure, which would run rarely and matter most. |
| **Move to a new term** | Raft already makes every promise of an earlier term worthless once a majority has left that term. | Chosen. Every start ends the leader's term. |

Only the last was built, so this table is argument and not measurement. It adds only three things to
Raft: it drops messages, raises the term, and stands for election early. Raft tolerates each at any
moment, so raft-rs is used unchanged.

## The rule

A member's *witnesses* are now a majority of the shard that does not count the member itself, and
that has replied since it started. Any two majorities overlap, so every majority that the member was
ever part of includes at least one witness. Its requests to them carry its run id, so that it
believes no reply that was meant for an earlier process.

1. It takes T, the latest term among its witnesses and on its own disk. T + 1 is its *rejoin term*.
   Until step 3, it passes no message to Raft, and confirms no term to readers.
2. Once a majority has reached T, it asks the others to move to T + 1. Each does so, syncs that, and
   replies with the end of its log.
3. When a majority has replied, it moves to T + 1 itself. It never votes in that term. In later
   terms it votes, for another or for itself, only for a log that is as up to date as each
   witness's.
4. When its log has an entry of term T + 1 or later, it has caught up, and these rules end.

It keeps asking, and the latest set of witnesses replaces the earlier ones. That is what ends the
stall: each set proves enough by itself, so a log that has been lost is simply no longer waited for.
No floor is passed on.

Two more rules keep the promise that a member catches up before it votes, as far as it can be kept.
A member that knows that its disk was empty does not vote at all until step 4, and is no witness for
another such member. A member that is behind a majority of witnesses does not vote either, since
those can elect a leader without it.

## Why it is safe

Say that a member has *forgotten* from the time that it starts with a bad disk until its disk shows
that it has caught up. Assume that at most one member has forgotten at a time. For a member that has
not forgotten, the rule only withholds votes, which is always safe. So consider the one that has,
and call it M. All its witnesses remember everything. We must show that M never votes twice in a
term, and never helps to elect a leader that lacks a committed entry.

**1. No member enters a term until a majority has reached the term before.** There are three ways to
enter a new term.

- A candidate does so only after a majority has granted it a *pre-vote*, which is Raft's trial
  election. We add two rules: a member moves to term t - 1 before it grants a pre-vote for term t,
  and a pre-vote counts only for the term that it names.
- A leader can hand over to a successor. A majority has reached that leader's term, since it elected
  the leader.
- A member that rejoins moves others to T + 1, but by step 2 only after a majority has reached T.

**2. Before it started, M voted in no term after T + 1, and acknowledged no entry in a term after
T.** Suppose that M was once in term t. By 1, a majority had reached t - 1. One of that majority is
a witness, so t - 1 is at most T. Now suppose that M acknowledged an entry in term t. That term had
a leader, so a majority had reached t itself, and t is at most T.

**3. M does not vote twice in one term.** Its forgotten votes were in T + 1 or before, and while it
catches up it votes only after T + 1. Once it has caught up, it could vote in T + 1 again. But its
log then has an entry of that term, which no candidate in that term had, so Raft's own rule makes it
refuse them all.

**4. No committed entry is lost.** Consider a leader of term T or before, which may still hold
acknowledgements from M.

- To commit an entry it needs a majority, and so the acknowledgement of at least one witness.
- The witnesses left its term before they replied to M, and acknowledge nothing more to it.
- So every entry that it has committed, or ever will, was in some witness's log when that witness
  replied.

By Raft's own argument, a log that is as up to date as each witness's holds all those entries, and M
votes only for such a log. A leader of a later term has no acknowledgement from before M started (by
2), so it believes nothing false about M's log.

**5. Faults that follow one another are covered.** Once M has caught up, it is in a term as late as
any that it was ever in, and holds every entry that it helped to commit. It can then be a witness
for the next member that starts.

**Empty disks do not count against the limit of one.** A member with an empty disk takes only
witnesses that have kept theirs. If there are too few, it waits.

## Where safety ends

The simulator can be told to break that assumption (`make sim-shard SIM=--bad-disks=...`). Each row
counts the failures in 3,000 simulated runs, or *histories*. They included attacks that aim at this
rule, so the counts say what is possible and not what is likely.

| Disks that were bad at the same time | Lost or changed a committed entry | Two leaders in a term | A member panicked | Waited for ever |
|---|---|---|---|---|
| Any number of empty disks, of three or five | 0 | 0 | 0 | By design, once they are a majority |
| Two old disks of three | 66 | 0 | 0 | 7 |
| One old and one empty of three | 144 | 0 | 0 | 208 |
| Two old disks of five | 30 | 4 | 25 | 0 |
| One old and one empty of five | 73 | 6 | 40 | 0 |

So safety ends exactly where **an old disk overlaps with any other bad disk**, and five members are
no better than three at that. The two can be each other's witnesses, and neither can know. Five
members could bear it by waiting for all four others, but could then not start with one down. The
panic is raft-rs finding that a leader's commit index is beyond its log.

## Other limits

- **Every start costs an election.** The leader stands again at once, so clients wait for a few
  round trips and syncs, and not for a timeout. Commits that were under way get an unknown outcome,
  and are sent again. A member that restarts in a loop causes an election each time.
- **A start needs a majority of the others.** One of three that starts while another is dead waits,
  even with a perfect disk; so does one of five while two are dead. It cannot tell its case from the
  one at the top of this page. An operator can override the wait, at the risk of losing writes. The
  override takes effect once the member and those that reply are a majority.
- **A start can cost a shard of three its leader.** If another member dies after the move to the
  rejoin term and before the new member has caught up, and the new member is behind both, the shard
  waits for the dead one or an operator.
- **A shard of one has no witness.** It believes its disk, even an empty one.
- **A machine that is restored with its memory** does not rejoin. It is
  [noticed](bugs/member-restored-with-its-memory-votes.md) by any member that has heard from it since.
- **A member says that it has caught up one sync before its disk does.** A power cut in that moment
  means that it still counts as having forgotten at its next start.

**Topic:** The catalog. Its disk may be old, and it cannot tell.
