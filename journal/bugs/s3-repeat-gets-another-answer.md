# A repeated S3 write got another answer than the first

**How it showed.** A delete that had got `412` got `204` once the object had gone. A put's `412`
became `404`, and a copy's repeat gave an ETag that the object never had.

**Cause.** The front made its answer from the receipt and from a fresh head.

**Fix.** A receipt says whether a failed condition found an object, and keeps the tag of the version
that was written. The answers to a copy and to a completion carry that tag (O-71), and the front's
heads are gone.

**Test.** `test_p3_a_an_answer_does_not_depend_on_what_is_there_now`, in
`testing/interop/test_repeats.py`. Without the fix all five of its cases failed, the first with
`(204, b'') != (412, ...)`. The script that first showed it, `s3-repeat-gets-another-answer.py`, now
exits with 0.

**Attempt to break it.** In [270 repeats](idempotency-key-not-honoured.md), the status, ETag and
body were always those of the first answer. One thing differed: once its upload had ended, the repeat
of a part lacked the header with a checksum that only the upload's beginning had asked for. That was
[mended later](repeated-part-lacks-its-checksum.md). The
script is right on the release program.

**Cost.** The receipt of a replaced or deleted version grows by its tag, which is some 50 bytes for
an object from a front. Receipts, `Failure` and those two answers have new fields, which older
programs ignore, so old data folders still open. A front needs gateways that send them.

**Topic:** In gateways and the S3 front.
