# Revoking an altered copy of a token undid its revocation

**Found by** an independent review of the design.

**How it showed.** A thief set `exp` to 1 in a copy of a revoked token, and let that be found. Its revocation replaced the first, counted as expired, and was dropped by the next one.

**Cause.** `admin revoke` read the expiry without verifying the token, and the gateway believed it.

**Fix.** The command sends the token itself. The gateway verifies it, and takes the id and the expiry from it. An expiry that comes without a token is ignored, and no entry replaces one that
lasts longer. We first meant to keep an altered token's id for good. But the id may have been altered too, and the operator would then think the real token revoked, so it is refused.

**Test.** `s_6_nothing_that_is_unverified_shortens_a_revocation`.

**Cost.** What an older command revokes, or what is revoked through an older gateway, is kept for good. A token of a withdrawn key can be revoked only by its id.

**Topic:** In gateways and the S3 front.
