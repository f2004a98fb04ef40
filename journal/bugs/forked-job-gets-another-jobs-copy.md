# A forked pyarrow job's move was given another job's copy, and lost its file

**Who found it, and how it showed.** An independent test of the front, with no fault. One job was copying `tmp` when that was replaced, and a second job moved it. The second got 200 for the old bytes, and deleted `tmp`.

**Cause.** A regression from [the guard against retries](retry-of-the-sdk-for-cpp-is-applied-again.md). Both found their shared id unused, and so sent one request with one key.

**Fix.** Such a copy has a random purpose, so it is never given another's result. The one that loses the key starts again, as a new call or an ambiguous one. Since that one may be libcurl's
other sending, a request that finds a rival's mark before the key is used leaves a mark of its own.

**Cost.** The loser copies twice. A later call with a used id takes one more lookup.

**Test.** `test_p1_a_copy_is_not_given_the_result_of_another_that_read_an_older_source` in `testing/interop/test_shared_ids.py`.

**Topic:** In gateways and the S3 front.
