# The delayed first attempt of an S3 delete erased a newer put

**Who found it, and how it showed.** An independent test of [the SDKs' retries](sdk-retry-is-applied-twice.md). boto3's retry of a delete
by size, or of the version `null`, found nothing and got 204. The name was put, and the first attempt then removed it. The retry of a
saved copy or tagging from `null` got 400 or 404.

**Cause.** The front judged each attempt by what it read then, and the cluster had no receipt of such an answer.

**Fix.** Before the front answers a retried delete by itself, it gives the call's key a result, by a delete whose condition is false.
If the key has another, it goes on to that of the next round. For all writes, `Attempt::judge` makes a retry's `KeyReused` or missing
`null` an unknown outcome. So is the retry that finds a locked or public bucket made, whose 409 could hide a missing lock.

**What is left.** That copy's retry gets 500, and not its first answer. A receipt is given only to the very same request, and the front
no longer knows which version was `null`.

**Cost.** One commit for such a retry.

**Tests.** `test_p1_a_late_first_attempt_deletes_nothing_once_its_retry_has_been_answered` and
`test_the_retry_of_a_saved_write_that_names_null_is_not_refused`, in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
