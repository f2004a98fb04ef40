# A deposed leader overwrote the only copy of saved writes

**Found by** reading raft-rs against our use of it.

**How it showed.** Four members of five were on old copies, and the shard had stopped. Its leader was paused until the others had
elected another. On waking it overwrote the fifth's log, and `recover` found 0 of 3 saved puts in each of 8 runs.

**Cause.** A suspect leader marked its appends, so that they would replace nothing. But raft-rs sorts its messages by what the member is at the
end of a batch of events. Those of a leader that was deposed within the batch came out in the other list, which got no mark.

**Fix.** The mark is turned around: an append or a snapshot replaces entries only if it says that it may, so a message that is overlooked
does no harm. Both lists pass through one function, which goes by what each message is. To drop a deposed leader's appends would have mended only this path.

**Why no simulator saw it.** The one that has batches has no witnesses, and the one with witnesses gave a member one event at a time, and never looked at
a stopped shard's logs. It now does both.

**Test.** The mutant `deposed-leader-replaces` is the old behaviour.

**Topic:** In the catalog.
