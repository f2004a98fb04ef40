# ffmpeg exits with 0 though its puts are refused (open in part)

**Who found it, and how it showed.** The guide has always said so. An encoder with a URL that may not write reported success.

**Cause.** ffmpeg reads no answer to a put. These are its exit codes, in two runs each of 5.1, for 2 s of video in real time against a mock server:

| The server | HLS | DASH | Either, with `-http_persistent 1` | One file |
|---|---|---|---|---|
| Answers 403, and reads on, as the front did for 10 s | 0 | 0 | 0 | 0 |
| Resets the connection | 0 | 0 | 1 | 1 |
| Never accepts, reads or writes | 0 | 0 | 0 | 0 |
| Answers 403, and the URL has a user | 1 | 1 | 1 | 1 |

**Fix.** The front resets ffmpeg's connection where it used to discard the rest. The guide gives the URL with a user, for which ffmpeg sends `Expect: 100-continue`.
`presign` does not add one, since browsers refuse such URLs. Even so, ffmpeg passes over a refusal of its last HLS segment.

**Why the rest has no fix.** The third row: ffmpeg succeeds while the server does nothing at all. Nothing that a server does later can change that.

**Cost.** An encoder on a kept connection ends at a refusal, and not 10 s later.

**Tests.** `test_ffmpeg_fails_if_it_goes_on_writing_after_a_refusal_or_has_waited_for_that` in `testing/interop/test_prefix_urls.py`, and
`testing/known-bugs/s3/ffmpeg-exits-before-it-is-refused.py`, which is expected to fail.

**Topic:** In gateways and the S3 front.
