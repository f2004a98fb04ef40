# An abandoned S3 request made a closed bucket public

**Who found it, and how it showed.** An independent check of a record, whose load met it. A client gave up on a front that was cut off,
put its policy through another, and later deleted it. When the link mended, the policy came back.

**Cause.** The front went on without its client, and read the settings' revision only after the link had mended. So that guarded
nothing.

**Fix.** A change of settings is dropped as soon as its client closes its side. What has been sent by then is for an earlier revision.

**What is left.** A front that does not see the close first goes on. Then only [an SDK's
id](retried-change-of-settings-is-applied-again.md) stops the change.

**Cost.** A client that closes its sending side at once, as `nc` may, gets no answer to such a change.

**Test.** `test_an_abandoned_change_does_not_publish_a_bucket_that_was_closed_since` in `testing/interop/test_withdrawals.py`.

**Topic:** In gateways and the S3 front.
