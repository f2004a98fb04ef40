# An `Idempotency-Key` was unknown at another front

**How it showed.** A put that was repeated at a second front with the same pair of keys was applied
again, and undid a later put.

**Cause.** A key belongs to a token's tenant and subject and a config's label. The cluster's own
front had the subject `s3`, and one that ran on `client.toml` had `owner`.

**Fix.** A front's token has the owner's subject, and so has [that of its first
pair](stolen-token-outlives-revocation-through-s3.md). The config's label is left out of a
front's identity. Tokens that an operator gives to one access key must still have one subject, since
no subject may see another's results.

**Test.** `test_p3_a_a_key_is_known_at_a_front_with_another_config`, in
`testing/interop/test_service.py`. Without the fix: `a has other bytes`. The script that first
showed it, `idempotency-key-unknown-at-another-front.py`, now exits with 0.

**Attempt to break it.** Small and large puts, copies and deletes were each repeated after a later
put, for every pair of three fronts: the cluster's own, a plain one and one with a label. All 36 got
the first answer, and the later put stayed.

**Cost.** Revoking the subject `owner` also stops a new front's own token. Keys that were used
before this change are unknown after it, where the subject or the label has changed.

**Topic:** In gateways and the S3 front.
