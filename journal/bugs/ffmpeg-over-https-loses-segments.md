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

**Attempt to break it.** Over HTTPS, with the machine's load above 100, ffmpeg 5.1 wrote six streams
each with a persistent connection, with fMP4, with `delete_segments` and as DASH. No segment was
missing, different or left over. Links with delay were not tried. The script is right on the release
program.

**Cost.** No session of TLS 1.3 is resumed, so each connection has a full handshake.

**Topic:** In gateways and the S3 front.
