# The front closed connections that had work, and kept those whose viewers had left

**Who found it, and how it showed.** Independent tests of the front, the transport and live uploads. A drain saved 32 to
78 of 300 segments that ffmpeg had sent. A segment of over a minute lost the last DASH manifest. 1,024 viewers that came
and went left a front that served nobody. A removed key worked throughout a drain.

**Cause.** hyper decided. Its graceful end drops pipelined requests, its idle limit knows nothing of a client that reads
no answers, and with `half_close` it does not read while an answer waits.

**Fix.** `lull.rs` says when a connection is idle, or its viewer has closed its side, and `connection.rs` has one table
of how long each may last. Keys and certificates are followed until the drain ends.

**Cost.** A GET through a URL for a prefix whose client has closed its sending side is reset after a second with nothing
to send. A busy encoder keeps a draining front for all of its 12 s.

**Tests.** `testing/interop/test_connections.py`, and the removed key in `test_withdrawals.py`.

**Topic:** In gateways and the S3 front.
