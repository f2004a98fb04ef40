# The credit policy has no I/O and no clock

How much credit to grant, and when to take it back, is decided by three controllers in
`crates/wire/src/policy`, which only take counts and events and return counts. The crate above them,
`mux`, finds the memory and does the waiting. So the policy can be tested on a simulated clock, with
no sockets.

**Status:** decided in the second version, and still in force. The last three sections are smaller
choices from the same change.

## The problem

The *ledger*, which counts the credit that each side has, was in `wire` and model-checked, but the
policy was in `mux`, where it read the budget's atomics and owned the pages. The window controller
had no unit test, and the only way to see it work was over real sockets in real time. One `Stream`
type had the methods of both ends, and calling the other end's method panicked. `mux`'s `State` had
61 methods in four files; it now has 27 in two.

## How much to move

| Option | Verdict |
|---|---|
| Move the whole window, with a trait for its pages | Not built. `wire` would need traits for leases, accounts and wakers, and a test would need to implement them all. |
| **Pass the controller three numbers** | It needs only how many pages the stream holds as credit, how many hold unread blocks, and how many it has in all. The type for those is `Occupancy`. Time is a call to `tick`. |

The policy's behaviour did not change. It now has tests on a stepped clock, in which a body crosses
a link with a delay between two real state machines. One of them draws a thousand histories of
pauses, shortages and readers that keep their blocks, and requires that the window stays within its
bound and that the body arrives. Minutes of simulated time take milliseconds. It did not notice when
two fixes for rare stalls were taken out, so each of those has a test of its own.

## One table of streams, or two

`wire` and `mux` each keep a table. One table would need `wire` to carry the caller's data, and to
keep a stream after its last frame, because the application may still hold it and may not have read
its blocks. Then "open" would stop meaning "in the table", in the code that the model checker
explores. The two tables stay. What was costly about them was that a call looked its stream up two
or three times; a `StreamState` now does so once.

## A type for each end

| Option | Verdict |
|---|---|
| A type parameter for the side | Not built. It would spread through the driver and every helper that sends or reads a body at either end. |
| **A type for each end, which dereferences to what the ends share** | This is how rustls does it. A helper for either end takes `&Stream`, and no method is left that can be called at the wrong end. |

## Assertions

Where the ledger and the budget meet, the code now asserts that they agree: credit that is drawn or
given back has pages, a promised slot has its charge, and nothing is freed twice. Debug builds also
compare every stream's credit with its pages at each tick. No peer may be able to trip these, so a
test joins two ends on a link that loses, repeats and changes frames, for 5,000 seeds. It also
requires that the budget is empty afterwards.

**Topic:** Sharing connections and memory. It can then be tested on a simulated clock.
