# A retry by AWS's SDK for C++ was applied again

**Who found it, and how it showed.** It was the cost of [ignoring that SDK's ids](forked-workers-share-invocation-ids.md). With pyarrow 27 behind a link
that lost one answer, a put, a copy and a delete each undid a newer put.

**Cause.** Forked processes send the same ids. A trace showed a second thing: for the copy and the delete the SDK never retried at all. libcurl sent the same
bytes again, with `attempt=1`, as it does when a connection that it has used before dies without a byte. The guess that `attempt=2` marks a retry was wrong.

**What cannot be told.** A saved call's retry has the bytes of another worker's retry whose first attempt never arrived. libcurl's resend has the bytes of another worker's
call in the same second. To apply such a request can undo a write, and to replay it can confirm one that never happened.

**Fix.** The front did neither. The first call with an id, for a name and a request's head, uses it as its key. Each request leaves a receipt that
records its date and connection, or that it is a retry. A later one that is surely a new call is applied. Any other changes nothing, and succeeds only if the object is
already as it asks. Otherwise its outcome is unknown. So is a retry's failed condition, or its finding that its bucket exists.
A conditional write gets no key, or two workers that raced for a lock could both be told that they have it. It uses its id up, as a change of a bucket does, so its retry is always unknown.

**What was rejected.** `Connection: close` on every answer would stop libcurl's resends, at a handshake for each read, and not behind a proxy.

**Cost.** Each put, copy, tagging or delete by that SDK takes one more lookup and one more commit, which an access log shows as refused writes. Parts take none.
Its retry after a newer write gets 500, and not its first answer. So could [a forked worker, with no fault](forked-jobs-of-the-sdk-for-cpp-get-500.md).

**What was left, until [tickets](../tickets.md) replaced all this.** A proxy that adds no header can bring libcurl's two sendings on two fresh connections, or on used ones. The front then gets the same bytes, on the same kind of
connections, as from two forked workers with no proxy and no fault. Their writes must both be applied, so the resend is too. To refuse both was the rule for used connections, and
[broke such workers](forked-jobs-of-the-sdk-for-cpp-get-500.md). [A bucket's creation and a narrow token](retry-of-the-sdk-for-cpp-changes-a-bucket-again.md) were mended later.

**Tests.** `testing/interop/test_shared_ids.py`.

**Topic:** In gateways and the S3 front.
