# The repeat of an S3 part could lack its checksum

**How it showed.** An upload was begun with `x-amz-checksum-algorithm`, and a part was sent with an
`Idempotency-Key` and no checksum of its own. After the upload had ended, the part's repeat got the same
status and ETag, but no checksum header. It was found in trying to break
[the fix for repeats](s3-repeat-gets-another-answer.md).

**Cause.** The front worked the checksum out anew, and only the upload's record named the algorithm.

**Fix.** A part's receipt keeps its tag, as an object's did, and a gateway returns the tag with a put's
result (O-71). The front answers from that.

Every other field of a write's answer was then traced, by reading. They come from the receipt, or from
a part of the request that its key is compared with, or are the request's own path. Two did not:

- The repeat of a put that named another algorithm was answered with a checksum that the object does
  not have.
- A completion that was refused for a wrong size or checksum got a 200 when it was repeated after a
  right one. Its claims are now checked against the receipt.

**Test.** `test_p3_a_the_checksum_in_an_answer_is_the_one_that_was_stored`, in
`testing/interop/test_repeats.py`. Without the fix all three of its cases failed, the part's with
`{} != {'x-amz-checksum-crc32': 'jNwWgw=='}`. The script that showed it exited with 0, unchanged.

**Attempt to break it.** 106 parts and puts were repeated at another front: with each of five
algorithms or none, three sizes, and after a completion, an abort or a replacement. The completions
were repeated too. Every answer had the first one's status, ETag and checksums. Before the fix, 42
differed.

**Cost.** The answer to a put or a part that has a tag, and the receipt of such a part, are longer by
the tag: some 40 to 80 bytes from the S3 front. Puts with no tag are as they were.

**Topic:** In gateways and the S3 front.
