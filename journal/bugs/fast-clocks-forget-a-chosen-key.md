# Fast monotonic clocks on most members forgot a chosen key early

**How it showed.** It was left over from [the fast leader](fast-leader-forgets-receipts.md), as X1 in
[the list of places where the documents promise less](../where-the-documents-promise-less.md), on the
ground that nothing else measures time. But the wall clocks may well be right.

**Cause.** A receipt also waited until the keeper's and the leader's wall clocks called its date old.
Those of a chosen key for a delete, a bucket, or the beginning or abort of an upload had no date.

**Fix.** Every receipt has the time of its commit, and a chosen key's waits for that to be old too.

**What is left.** The monotonic clocks of most members must be fast, and the wall clocks wrong as well:
the gateway's behind at the commit, or both the keeper's and the leader's ahead. In general no fix is
possible. Take a run with right clocks in which a key is reused after `retention`, where it must count
as new, and play it with every clock, disk and link twice as fast. Each node sees the same events at the
same readings, so it applies the retry, although half the time has passed.

An expiry rule [now heeds the wall clocks too](fast-clocks-expire-an-object-early.md). Other waits still go by the shard's clock alone.

**Test.** `p3_g_fast_monotonic_clocks_alone_do_not_purge_the_result_of_a_chosen_key` runs the keeper's
real command against a shard's real keys, with the shard's clock far ahead. Without the fix it printed
`assertion failed: !purges(...)`. No cluster was run with fast clocks on most members.

**Attempt to break it.** With all three members' monotonic clocks four times as fast, a receipt of
20 s went after 20.7 s. With right clocks it went after 21.2 s, so the purge still happens.

**Cost.** Those receipts, and the ones of failed conditions, take 7 bytes more. A gateway whose clock
is ahead has them kept for so much longer, as it had those of puts.

**Topic:** In gateways and the S3 front.
