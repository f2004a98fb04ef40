# A revoked token's writes committed after the revocation had succeeded

**Status:** fixed.

**How it showed.** An independent test of the admitted limits. A gateway's packets to one shard were lost for a moment. `admin
revoke` succeeded, the owner wrote eight names, and the revoked token's puts then replaced six.

**Cause.** A gateway confirmed once it had ended the token's connections. Its requests went on to their commits.

**What failed.** Each connection counted its writes, and remembered one that had ended as unknown for two minutes. A commit that a
paused shard held for longer, or whose gateway had restarted, was not waited for.

**Fix.** Each command of a client's names the latest revocation of the map against which its token was checked. A revocation is
confirmed once every range's guard turns earlier ones back (`client/revocation.rs`). The counting is gone.
An admin's roster, which an independent test of the core saw applied late, names that revocation to the keeper in the same way.

**Cost.** No revocation is confirmed while a shard is down, though it is in force. A gateway that is turned back reads the map once
more. A command has nine more bytes, and the guard a new field, which reads as 0 in older folders.

**Tests.** `s_6_a_roster_that_is_on_its_way_is_not_applied_after_its_authors_revocation`,
`s_6_a_commit_that_arrives_after_its_tokens_revocation_is_refused_and_no_other_is`, and
`s_6_a_revocation_waits_for_a_shard_that_holds_the_writes_of_a_gateway_that_has_restarted`.

**Topic:** In gateways and the S3 front.
