# Behind HAProxy, ffmpeg loses its last puts (open)

**Found by** the test of a rolling restart, which failed once on busy cores.

**How it showed.** With `-http_persistent 1`, the playlist never got its end, and ffmpeg exited with 0. Pausing the fronts for 0.6 s before it exits repeats that, on `195dfb0a` too.

**Cause.** Inferred: ffmpeg sends puts without reading answers, and HAProxy passes on one at a time. ffmpeg's exit resets the connection, and those that still wait are dropped.

**Fix.** None has been tried. The front never sees those puts. The test of restarts now lets the fronts catch up before its encoders exit, so it no longer meets this.

**Test.** `testing/known-bugs/guarantees/ffmpeg-behind-haproxy-loses-its-last-puts.py`, which is expected to fail.

**Topic:** In gateways and the S3 front.
