# A call with a short timeout spent all of it at a gateway that lacked a shard

**Status:** fixed for small operations. Open for copies, completions and uploads of over 256 KiB.

**How it showed.** One gateway of three was cut off from one shard. With a timeout of 5 s, the heads and puts that
went to it failed, though the other two could serve them. That is against promises 85 and 86. It gave no wrong answer.

**Cause.** A gateway tried to reach the shard for 8 s, or for all of the request's time if that was less.

**Fix.** A gateway that has no way to the shard's leader ends a request once half of its time has gone (O-75). The client then
tries another, or comes back. A shard that is only slow is still given all the time. The question by which a put binds its
key now says how long it will wait, as other small requests do.

**What was left.** A gateway ignored the time of a copy, a completion or a large upload, and 8 of 40 hasty copies failed. That
[was mended later](calls-outlast-or-waste-their-timeouts.md), though a commit that gives up sooner throws away chunks that are durable.
And by reading, a put whose question has met such a gateway may meet it again with its body,
which costs time, but has a timeout of its own.

**Test.** With a gateway from before the fix, `o_75_a_gateway_that_lacks_a_shard_leaves_a_hasty_call_time_for_another` printed
`a put: Error { kind: TimedOut, is_in_doubt: true, ...`. The script that showed the bug exits with 0, unchanged, and has been deleted.

**Attempt to break it.** Python made 96 calls of six kinds with a timeout of 5 s, and 96 with 12 s, in each of four scenes. None failed while one
gateway was cut off from the root, or while a shard's leaders were paused in turn for 4 s. With a gateway cut off from another shard, three hasty
copies failed, as above, and one put with a chosen key, whose library was from before the fix. With the other gateways also paused for half of the time,
21 hasty writes failed, and no head or delete. No write was applied twice, or after a certain failure. With the new library, only copies failed at the cut,
and with the pauses, 13 copies or large puts and one head.

**Cost.** While a shard has no leader, a call whose timeout is under 16 s makes a few more attempts. With a longer one, only its
last attempts are cut short. A gateway needs a second or two to notice the loss, so a timeout of about that length still ends there.

**Topic:** In the clients and commands.
