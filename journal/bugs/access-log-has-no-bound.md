# An access log stored any bytes, past any quota

**Found by** an independent test of access.

**How it showed.** Forbidden requests with 7,900 control characters in `via` made records of 47 KB. One slow client stored 200 MB in 10 s under a quota of 0.

**Cause.** A record copied what its request said, before anything had checked that. And no quota stopped a batch, so that whoever filled one could not hide their requests.

**Fix.** Each field is cut to the length that it can really have. The keeper also lists the quotas that have been exceeded by a tenth, and by at least 1 GiB or a million objects, and gateways save no
batch under those. We chose that over refusing requests to the logged bucket, which would have let any token stop its tenant's reads.

**Tests.** `o_181_no_field_of_a_record_is_longer_than_a_real_one_can_be` and `o_183_a_quota_that_is_far_exceeded_holds_the_log_back_until_there_is_room`.

**Cost.** A token that makes about three million requests beyond a quota can have later records dropped. The log shows that as a gap.

**Topic:** In gateways and the S3 front.
