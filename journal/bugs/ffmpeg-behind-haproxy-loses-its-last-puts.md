# Behind HAProxy, ffmpeg lost its last puts

**Found by** the test of a rolling restart, which failed once on busy cores.

**How it showed.** With `-http_persistent 1`, the playlist never got its end, and ffmpeg exited with 0. Pausing the fronts for 0.6 s before it exits repeats that, on `195dfb0a` too.

**Cause.** A front [sends such an encoder no answers](../ffmpeg-puts.md), but HAProxy must have one for each put, and passed them on.
ffmpeg's exit then resets the connection. `strace` of HAProxy showed its next answer failing with `EPIPE`, after which it read none of the puts that waited.

**Fix.** `deploy/haproxy.cfg` takes that encoder's connections to a Lua service, which hands each put to the HTTP stage, waits for its answer, and discards that.
ffmpeg's exit is then a plain close, which comes after all that it wrote, and which the HTTP stage never sees.

**The first fix was wrong twice.** It discarded the answers with a filter, and let HAProxy switch all other connections from TCP to HTTP. The test of restarts then lost
a segment on busy cores. Against a mock, with clients that close as soon as they have written, HAProxy 2.6 lost 65 of 2,500 single puts, and 142 of 2,000 on kept
connections. With the service, and a socket in place of the switch, it lost none of either.

**What was rejected.** TCP all the way to a front needs no script, but the encoder's connection would end with that front. Holding the answers back with
`tcp-response inspect-delay` would fill the buffers of a long channel. `lua-load-per-thread` does not find a file by `default-path`.

**Cost.** HAProxy needs Lua, which Debian's has, and a second file. Every request crosses it twice, and each of those puts takes a new connection within it. HTTP rules go in its second frontend.
Other HTTP balancers still lose such puts, and the guide says to leave the option off behind them.

**Test.** `test_p1_haproxy_passes_on_the_puts_of_an_encoder_that_has_exited` in `testing/interop/test_restarts.py`. The test of restarts no longer lets the fronts catch up.

**Topic:** In gateways and the S3 front.
