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

**Behind HAProxy** the front's reset does not reach ffmpeg, and an independent test saw an encoder with a revoked URL go on to its end. The script now ends a kept connection at a 403, 404 or 507.
That stops DASH. For HLS, ffmpeg fails only if the very first write of a request does, which takes a reset. These were tried on HAProxy 2.6, with a URL that was revoked:

| At a refusal | DASH | HLS |
|---|---|---|
| The script returns | Runs on | Runs on |
| `tcp-response content reject`, which is kept | Exits with 1 | Warns at each segment, and runs on |
| `silent-drop`, or an error in the script | Exits with 1 | Runs on |
| `reject`, with [`option nolinger`](../patches/haproxy-resets.patch) | Exits with 1 | Exits with 1 |

The last can only be set for all of a frontend's connections. A download whose client has closed its sending side then loses its end, in two tries of two, so it was not kept.

**Cost.** An encoder on a kept connection ends at a refusal, and not 10 s later.

**Tests.** `test_ffmpeg_fails_if_it_goes_on_writing_after_a_refusal_or_has_waited_for_that` in `testing/interop/test_prefix_urls.py`, and
`test_behind_haproxy_an_encoder_of_dash_fails_once_its_puts_are_refused` in `test_restarts.py`. `ffmpeg-exits-before-it-is-refused.py` and `hls-encoder-behind-haproxy-runs-on.py`
in `testing/known-bugs/s3` are expected to fail.

**Topic:** In gateways and the S3 front.
