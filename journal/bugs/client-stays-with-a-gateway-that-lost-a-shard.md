# A client stayed with a gateway that had lost a shard

**How it showed.** With `connections = 1`, 17 reads of 60 failed, though another gateway could have
served them. `gateway-cut-off-from-one-shard-keeps-its-clients.py` showed the same.

**Cause.** A retry in the Rust client chose only among the connections that it had.

**Fix.** If all of them lead to a gateway that has just answered `Unavailable` or `OutcomeUnknown`, the
pool dials one more, which only retries use (`pool/detour.rs`). The Go client already dialled. The
gateway is not counted as cut off: one dead shard would then make all gateways so, and hide one that has
lost everything.

**Test.** `a_client_with_one_connection_retries_on_another_gateway_too` printed `left: TimedOut`. Both
scripts exit with 0.

**Attempt to break it.** Both scripts are right on the release program. With the whole catalog
paused, where no other gateway can help, calls still gave up in time. The pool's new code was
otherwise only read.

**Cost.** A call for that shard still loses 8 s to its first attempt. While a part of the cluster is
down for all, a client whose connections are all to one gateway dials another every few seconds at most.

A shorter `timeout` than that left no time for a retry. With 5 s, 7 reads of 40 failed, against promises 85 and 86.
That has since been [fixed for small operations](short-timeout-ends-at-a-gateway-that-lacks-a-shard.md).

**Topic:** In the clients and commands.
