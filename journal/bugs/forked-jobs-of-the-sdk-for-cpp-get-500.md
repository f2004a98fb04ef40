# Forked pyarrow jobs get 500 with no fault (open)

**Found by** an independent test of the guard against retries by AWS's SDK for C++. `3cb3b402` does not have it.

**How it showed.** Nine forked jobs in turn each wrote `tmp` and moved it to `out`. Seven failed.

**Cause.** By reading: forks repeat their ids. Two like requests in one second are ambiguous, and get 500. The SDK's retry of that
leaves a mark, which makes all later ones ambiguous too.

**Fix.** None has been tried. The guard stays, since without it a retry silently destroys a newer write. The mark could carry its
date, so that a first attempt which was signed after it counts as new.

**Test.** `testing/known-bugs/s3/forked-jobs-of-the-sdk-for-cpp-get-500.py`, which is expected to fail.

**Topic:** In gateways and the S3 front.
