# Time spent reading a file counted against the timeout

**How it showed.** A read that took 40 s failed a small upload with no fault, and a larger one if it had
lost its connection meanwhile.

**Cause.** The time in `Source::ready` was left out, but a file does its waiting in `Source::fill`.

**Fix.** It is one of four with [one fix](retries-outlast-the-timeout.md). The time in both is left
out.

**Test.** `the_time_that_a_file_takes_to_read_does_not_count` printed `before the request was sent`, and
`connection lost`. The script exits with 0.

**Attempt to break it.** Files that [blocked for 200 s](go-slow-file-outlives-its-key.md), while
both gateways were killed again and again, were all saved.

**Cost.** None.

**Topic:** In the clients and commands.
