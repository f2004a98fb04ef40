# Uploads and copies retried for many times their timeout

**How it showed.** With the storage nodes paused and a timeout of 30 s, an upload gave up after 463 s,
and a copy after 487 s.

**Cause.** The clock was restarted by whatever an attempt did, even by sending the same bytes again, so
only the pauses between attempts added up.

**Fix.** The timeout counts from when the operation last got further than before, less the time in its
own source. An upload gets further when a block leaves that no attempt has sent, or a checkpoint frees
its memory, and a copy when a `Progress` note has grown. An attempt that is catching up with an earlier
one is not cut short, but if it fails too, its time counts. The Go client was nearly so already: it
counts from the first failure after it last got further, so it may take one attempt longer.

**Test.** `attempts_that_get_no_further_earn_no_more_time` printed `11 attempts at the put, and 7 at the
copy`. The script exits with 0. The unit test
`sending_the_same_bytes_again_does_not_outlast_the_timeout` uses the clock's new methods, with its
limits unchanged.

**Attempt to break it.** From Python, with a timeout of 5 s, five kinds of upload, a copy and a get
were made with the storage nodes paused, and then with the catalog paused. All gave up within 9 s,
but for the copy with the catalog paused, whose one attempt took 16 s. The script is right on the
release program.

**Cost.** Writes now give up during an outage that is longer than `timeout`, which they used to outlast
by accident. Each wait of an upload looks at its stream's queue.

Copies and Go calls [were mended later](calls-outlast-or-waste-their-timeouts.md), and so was
[an upload that is interrupted while it catches up](../moving-transfers.md).

**Topic:** In the clients and commands.
