# A revoked URL streamed on at a front that could not read its bucket's settings

**Who found it, and how it showed.** An independent check of a record. With its gateway cut off from the root shard, a URL followed and
fed live uploads for 50 s after its revocation.

**Cause.** A check that failed was taken for one that had passed.

**Fix.** A body moves only within 4 s of the beginning of a check that has passed. It is held back, and not ended, so an outage fails
no encoder. Every GET through such a URL is also checked again once it has found its object.

**Cost.** Downloads and live uploads through a URL for a prefix pause while the root shard is down.

**Test.** `test_a_stream_is_held_back_while_its_url_cannot_be_checked` in `testing/interop/test_withdrawals.py`.

**Topic:** In gateways and the S3 front.
