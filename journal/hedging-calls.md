# A call that is late gets a rival at another gateway

A small call that is late is sent through a second gateway too, with the same key, and neither attempt is cancelled until
one has answered. A download does the same for its rest. This replaces every rule that took a call from a gateway for its pings.

**Status:** in force, in Rust and Go. It replaces the cancelling in [peer health](peer-health.md) and in
[cut-off gateways](cut-off-gateways.md). [Trials](gateways-on-trial.md) have since replaced what was left of those two, and closed the gap for uploads that this page describes.

## The problem

A client moved a call only for a late ping, or when the gateway said that it was cut off. A gateway that lacked one shard did
neither, and held its calls for 8 s. One that lacked storage, or passed no large packets, held them for 1.9 s. Each such fault had been given a
rule of its own, and the next one always needed another.

The same rules did harm in an overload. Pings were late at random, so clients cancelled calls that were nearly done and sent them again.
At twice the load, 22,066 attempts were given up beside 25,711 successes.

## The rule

An attempt is late after the longest of three times.

| | Why |
|---|---|
| 100 ms, plus two round trips to the other gateway | Two bad gateways in a row still fit in 250 ms. |
| Twice the mean of such calls, plus six deviations | Spinning disks, and overloads that have lasted. Only the winner's own time counts, or a run of rescued calls would slow the next rescue. One sample counts for twice the delay at most. |
| Twice the mean age of the calls that wait at the other gateway | The first moments of an overload or an election, before any slow call has ended. |

A budget of 256 rivals, earned back at one for fifty answers, bounds what is left. A rival that wins by far is free, so a gateway that stays
bad cannot use the budget up.

## Why a loser cannot undo a later write

- Both attempts have one key. A race ends early only with success or with the key's result, and the loser then meets that receipt, or finds its key expired.
- After any other error, such as a full disk, the call waits for the other attempt. If that is lost, the outcome is unknown, and the key is not replaced.
- A change of settings has no key, and gets no rival. Nor does a put that resumes, since that would take the checkpoint from the other.
- The first attempt counts as in doubt until it is ended, and that is also when its rivals are counted. So a way out that nobody thought of says "unknown".

A cancelled attempt in a paused gateway's socket was already such a loser. Hedging makes them more common, and adds no new kind.

## What was not built

| Option | Why not |
|---|---|
| Racing uploads | An upload has one source and one checkpoint. A second attempt would need a second reader, and would send everything again. |
| Moving any upload that stands still for 500 ms | A slow disk or a full queue stops it on every gateway, and a move sends up to 32 MiB again. That is the old collapse, with larger requests. So it needs a second witness: a lost race at that gateway within 2 s, or the gateway's own word. |
| Deleting the pings' judgement and that word altogether | A client that only has transfers has no calls to race. It would stay on a gateway whose link has fallen to a trickle, and its upload on one that lacks storage. Neither cancels a call any more, which was their harm. |

So an upload with no small call beside it still waits for the gateway's word, and the aim of a second is missed for it. The simulator first demanded that second of every upload,
and 4 of 40 histories failed, with 1.3 to 2.1 s. It now demands it of downloads, and that some uploads have moved in time. A stuck upload could make its own witness, with a small
call for the same name through both gateways. That would cover a lost shard but not lost storage, and was not built.

## Figures

These are single runs of the optimised debug build, on six cores of a badly overloaded machine, at 780 small calls a second beside bulk. With no fault the worst wait was 78 ms.
"Before" is from earlier runs of a release build.

| A gateway, worst wait in ms | Before | After | Longest transfer, s |
|---|---|---|---|
| Lacks one shard | 8,028 | 136 | 0.6 |
| Lacks storage | 1,868 | 168 | 0.7 |
| Passes no large packets | 1,876 | 120 | 0.6 |
| Is paused | | 190 | 0.6 |
| Lacks the whole cluster | 1,794 | 317 | 0.8 |
| Has a link that flaps | 586 | 293 | 0.9 |
| Has a link of 10 Mbit/s | 1,016 | 289 | 6.3 |
| Stops for 0.4 s in every 1.5 | | 356 | 0.6 |
| Loses 10% of its packets | | 360 | 2.9 |

The last five miss 250 ms. Noise raises both comparisons of the rule, so a quiet machine may do better. With no fault, none of 61,575 calls got a rival. A `cp -r` that filled a link of 50 Mbit/s sent 10 beside 778 attempts.

With every small call made to race at once, eight histories of the simulator's model passed, as did 128 of 129 tests of the client. The other waits for twenty calls in a row that have no rival.

## Wrong guesses

That a connection's own queue could be told by the old test, of 64 KiB moved and a late ping. In the first 100 ms of a burst on a slow link nothing
has moved that far, and 97 of 100 gets were sent twice. A body that is only waiting its turn is now never late, however young its queue.

That histories could stay as they were. They numbered attempts as they ended, and the checker takes a call to begin with the first. When the first
attempt won, its rival ended before it, and a list seemed to have begun 100 ms later than it had: a stale read that was none. They are now in order of start.

**Topic:** Failure, repair and collection. Pings said nothing of a gateway that half works, and cancelling fed overloads.
