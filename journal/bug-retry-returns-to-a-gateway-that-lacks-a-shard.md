# A retry returns to a gateway that lacks a shard, if the others are slow

**Status:** open. It was found by the last check, and no fix has been tried.

**How it showed.** In seed 50201 of [the audit](../docs/testing/audit.md#the-list-of-promises), one gateway
of three was cut off from one shard, on a machine that was several times overloaded. One copy by the Python
library ended as unknown after 10.2 s, with a timeout of 10 s, just as the cut ended. This is against
promises 85 and 86. It gave no wrong answer.

**Cause.** By reading, `Route::delays` in `crates/client/src/pool/route.rs` ranks connections by their status
first, and only then by whether their gateway turned the last attempt down. A gateway that lacks one
shard answers pings promptly. If the others do not, the retry goes back to it, and waits another 8 s.
The record does not say which gateways that copy tried, so that this was its cause is an inference.

**Test.** `testing/known-bugs/promises/retry-returns-to-a-gateway-that-lacks-a-shard.py` is expected to fail.
It lets the other two gateways run only in short turns, and printed `197 of 300 copies failed`. None failed
with those turns and no cut (`--control`), and none of 2,300 with the cut alone. The Go library was not tried.
