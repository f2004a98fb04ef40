# A commit is resent by one loop

`Commit::run` sends a write's command, and `Course::decide`, a pure function, says what each outcome
calls for. The router makes single attempts for it.

**Status:** in force.

## The problem

Inside the gateway, a commit went through four loops, one in the other: for a later attempt that had
taken over and for a slow shard, for the audit's fence, for a closed bucket, and for a moving range or
a silent shard. All changed one `Retry`. Which state survived which kind of resend followed only from
where a variable was declared, and no outcome could be tested without real shards.

## What was kept, and what changed

- That the root has called a bucket deleted counts only for the range's very next answer. The nesting
  did that by accident, and a unit test now does it on purpose.
- A step between two attempts can fail, and its error goes through the same decision. Otherwise a root
  that is slow while a closure is settled would end a commit that may wait for longer.
- The time for which a move has held the call up now runs on across other resends. Before, each of
  them gave a dead mover half a second more.

A fifth loop, `put_body`, is in the client library, and stays. It runs in another process, chooses
another gateway and sends the bytes again, so it shares no state with this one.

**Topic:** The catalog. Four nested loops hid which state outlived which retry.
