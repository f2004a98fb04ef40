# A URL said NoSuchBucket after a put in that bucket had succeeded

**Who found it, and how it showed.** An independent test of the front, in 20 of 20 rounds, for up to half a second.

**Cause.** The error was kept for a lease of the settings, and making a bucket waits for no lease.

**Fix.** A missing bucket is believed only from a read that began after the request asked.

**Cost.** Signed requests for a missing bucket can each cost a read. Strangers still share one listing.

**Tests.** `test_p4_a_bucket_is_not_missing_once_a_put_in_it_has_succeeded`.

**Topic:** In gateways and the S3 front.
