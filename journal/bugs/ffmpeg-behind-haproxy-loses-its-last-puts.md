# Behind HAProxy, ffmpeg lost its last puts

**Found by** the test of a rolling restart, which failed once on busy cores.

**How it showed.** With `-http_persistent 1`, the playlist never got its end, and ffmpeg exited with 0. Pausing the fronts for 0.6 s before it exits repeats that, on `195dfb0a` too.

**Cause.** A front [sends such an encoder no answers](../ffmpeg-puts.md), but HAProxy must have one for each put, and passed them on.
ffmpeg's exit then resets the connection. `strace` of HAProxy showed its next answer failing with `EPIPE`, after which it read none of the puts that waited.

**Fix.** `deploy/haproxy.cfg` takes that encoder's connections through a TCP stage that discards the answers, and then through its HTTP stage as before.
ffmpeg's exit is then a plain close, which comes after all that it wrote.

**What was rejected.** TCP all the way to a front needs no filter, but the encoder's connection would end with that front. Holding the answers back with
`tcp-response inspect-delay` would fill the buffers of a long channel. `lua-load-per-thread` does not find a file by `default-path`.

**Cost.** HAProxy needs Lua, which Debian's has, and a second file. Those puts cross it twice. Its listener is now in TCP mode, so HTTP rules go in the backend.
Other HTTP balancers still lose such puts, and the guide says to leave the option off behind them.

**Test.** `test_p1_haproxy_passes_on_the_puts_of_an_encoder_that_has_exited` in `testing/interop/test_restarts.py`. The test of restarts no longer lets the fronts catch up.

**Topic:** In gateways and the S3 front.
