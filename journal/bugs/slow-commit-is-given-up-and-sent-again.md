# A gateway gave up writes that were only slow, and their repeats fared worse

**How it showed.** In three simulated histories (seeds 138, 270108195 and 270109217 of 407dd680) the only
storage node took 2 s for each sync. Two deletes timed out, and one ended as `KeyExpired`, in doubt.

**Cause.** A delete waited up to 4 s in its gateway behind earlier batches, and then 2 to 6 s for its note. The
gateway ended every attempt after 8 s, though the leader was answering. The repeat went to the back of the same
queue, so four attempts of 8 s could fail where one of 10 would have succeeded. In the third history the first
attempt had been sent, `retry_window` was 5 s, and the key had expired before the last repeat came. A put's commit
had 32 s, but also in attempts of 8.

**Fix.** An attempt that begins while its shard's leader answers has all the time that its client has, up to 32 s.
No attempt begins after the usual 8 s, so a refusal is still reported by then, with its reason. A leader that falls
silent ends the attempt within about a second, as before.

**Not taken.** Giving the whole call 32 s. A shard that refuses at once, for want of storage nodes, would then be
retried until the client timed out, and the client would never hear why.

**Test.** `p6_d_a_write_that_is_slow_to_be_confirmed_is_sent_once_though_its_receipt_goes`.

**What remains.** A write that waits in its gateway for longer than `retry_window`, while a later one passes it
through another gateway, is refused as `KeyExpired`, with no doubt. The default window is 15 minutes.

**Topic:** In the catalog.
