# Overtaken uploads froze a gateway for all tenants

**How it showed.** A tenant resumed one key on 2,560 streams, and ended all but the last. Another
tenant's small get had no answer for as long as that last attempt kept moving.

**Cause.** Each ended attempt waited for its successor in the memory for commits, which all tenants
share because no client was thought able to prolong its use.

**Fix.** This is one of six bugs in the gateway's budget, which were mended together by [four rules](../../docs/design/credit.md#why-nothing-deadlocks).
An attempt that finds itself overtaken gives that memory back, and its tenant is charged for the wait.
If that is refused, it ends as `Superseded`, which a client retries.

**Test.** `p5_i_overtaken_uploads_hold_up_no_other_tenant` printed `a get got no answer` without the fix.

**Attempt to break it.** The script is right on the release program. Other ways to keep shared
memory were tried on a full gateway: endless reads of settings and lists that were given one block
of credit. Another tenant's get, put and list each took 0.2 s at most.

**Cost.** On a full gateway, an overtaken attempt is told to try again, and not its successor's result.

**Topic:** In gateways and the S3 front.
