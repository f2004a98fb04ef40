# Over HTTPS, ffmpeg lost segments and exited with 0

**How it showed.** With the guide's own command at a front that had a certificate, 20 streams of 20
lacked files.

**Cause.** The front sent TLS 1.3's session tickets after the handshake. By then ffmpeg had often
written its segment and closed, so its kernel answered with a reset and dropped what it had yet to
send.

**Fix.** The front sends no tickets.

**Test.** `test_ffmpeg_loses_no_segment_over_https`, in `testing/interop/test_prefix_urls.py`,
writes 20 streams. Without the fix: `104 files of 120`. That depends on a race, so
`test_nothing_follows_a_handshake_that_could_reset_a_client_that_has_closed` looks for the ticket
itself: `True is not false`. The script that first showed it, `ffmpeg-over-https-loses-segments.py`,
now exits with 0.

**Attempt to break it.** Not yet made.

**Cost.** No session of TLS 1.3 is resumed, so each connection has a full handshake.
