# Forked pyarrow jobs got 500 with no fault

**Found by** an independent test of [the guard against retries by AWS's SDK for C++](retry-of-the-sdk-for-cpp-is-applied-again.md). `3cb3b402` does not have it.

**How it showed.** Nine forked jobs in turn each wrote `tmp` and moved it to `out`. Seven or eight failed.

**Cause.** Forks repeat their ids. Two like requests in one second, on different connections, passed for libcurl's two sendings, and the second got 500.
The SDK's retry of that left a mark, which made all later calls ambiguous for a day.

**Fix.** Three changes. To date the mark, which was the first idea, would alone have left the first failure, and each failure's retries would have renewed the mark.

- libcurl sends again only what it sent on a used connection, and does so on a fresh one. So two requests on used connections are two calls. With pyarrow 27, a pool of eight
  connections and one lost answer, the resend came on a fresh connection in eight rounds of eight, and undid nothing.
- A retry that gets 500 leaves no mark. Its call has had no effect through it, so a late first attempt may still have one.
- A retry that may succeed marks its minute, by its client's clock. A first attempt is a new call if it was signed over a minute after the end of that.

All nine jobs now succeed.

**Cost.** After a retry, a later call with its id takes about 20 more lookups. A first attempt that arrives after its retry is applied again if its client's clock went back by over a minute between them.
A proxy that pools its connections and adds no header now hides more resends: those that it brings on another used connection, as well as on the same.

**The rest was mended later, by [tickets](../tickets.md),** which refute this argument. Behind a proxy, one run has two workers that sign the same request in one second, with another's write between them. In the other run, one worker's answer is lost, and
libcurl sends its request again. The front gets the same bytes on the same connections. The second request must not be applied in one run, so it cannot be in the other, and fails.
In the same way a worker's retry has the bytes of another's, and a first attempt that is signed just after a retry has those of that retry's own, from a clock that was stepped.
To undo the guard is worse: a lost answer then destroys a newer write, and nobody is told.

**Tests.** `testing/interop/test_shared_ids.py`.

**Topic:** In gateways and the S3 front.
