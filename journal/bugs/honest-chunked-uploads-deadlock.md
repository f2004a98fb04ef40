# Honest chunked uploads deadlocked in the S3 front

**How it showed.** Of 120 puts in chunks of 1 MiB, as boto3 sends over HTTPS, 48 failed, and the
median took 101 s.

**Cause.** `s3s` holds each chunk whole. Its memory was taken piece by piece, so all the puts held a
part of a chunk and waited for more.

**Fix.** The front decodes `aws-chunked` itself, as a stream, and holds no chunk. It checks a signed
chunk when that has passed, which is safe because nothing is committed before the body has ended
well. XML and forms, which must still be held, have their whole length set aside at once, and one
access key cannot take all of that memory.

**Test.** `test_p5_g_chunks_that_are_half_sent_do_not_wait_for_each_other`, in
`testing/interop/test_memory.py`. Without the fix: `BrokenPipeError`, as the front gave a put up.
`test_p2_c_signed_chunks_are_saved_only_if_every_signature_is_right` guards the new decoder: with its
check of signatures taken out, `200 != 403`.
`test_p5_one_key_cannot_take_all_the_memory_for_documents`, with no limit for a key, got `SlowDown`. The
script that first showed it, `honest-chunked-uploads-deadlock.py`, now exits with 0.

**Attempt to break it.** The new decoder was given signed bodies, with and without a trailer, cut at
each byte and with a bit flipped in each byte: about 1,300 in all. It accepted only changes of white
space around the trailers, and saved no wrong byte. Bodies of twelve sizes around the blocks' edges,
in odd pieces, came back right. The script is right on the release program.

**Cost.** A decoder of our own. The least allowance is 40 MiB and not 32. A large form has its
memory from the start, so fewer slow ones run at once.

**Topic:** In gateways and the S3 front.
