# A revoked token's writes committed after the revocation had succeeded

**Status:** fixed.

**How it showed.** An independent test of the admitted limits. A gateway's packets to one shard were lost for a moment. `admin
revoke` succeeded, the owner wrote eight names, and the revoked token's puts then replaced six.

**Cause.** A gateway confirmed once it had ended the token's connections. Its requests went on to their commits.

**Fix.** Each connection counts its writes, and remembers one that ended as unknown for two minutes (`writes.rs`). A gateway
confirms only when there is neither, and otherwise the command names it.

A fence in every range, which each commit would have to name, needs no such time. It was not built, since no token could then be
revoked with success while any shard is down.

**Cost.** A revocation can take two minutes to be confirmed, though it is in force at once. A commit that a paused shard holds for
longer, or whose gateway has restarted, is not waited for.

**Test.** `s_6_a_revocation_is_not_confirmed_while_a_write_of_the_token_may_commit`.

**Topic:** In gateways and the S3 front.
