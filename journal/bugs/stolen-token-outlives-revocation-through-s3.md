# A stolen owner's token outlived its revocation, through S3

**How it showed.** After the token in `client.toml` had been revoked and its key rotated, its thief
could still read, write and delete through the cluster's front.

**Cause.** The front's first pair of keys is derived from that token, but it stood for the front's
own token.

**Fix.** A derived pair stands for the token that it came from. In `keys.toml` that is a twin with
the same id, subject, expiry and signer, and no admin's rights, so whatever ends the one ends the
other. A rotation of the token key adds the new token's pair at `switch`, and removes the old at
`finish`. `generate`, `cluster up` and a rotation mend an older `keys.toml`, unless the token key
has been rotated since it was written: then remove its first pair by hand.

**Test.** `test_the_owners_pair_of_keys_is_revoked_with_its_token`, in
`testing/interop/test_service.py`. Without the fix: `the pair is refused` never came true.
`test_a_cluster_has_a_front_that_outlasts_new_credentials` required the old pair to work after a
rotation, which was this bug. It now requires that pair to be refused, and the new one to work. The
script that first showed it, `stolen-token-outlives-revocation-through-s3.py`, now exits with 0.

**Attempt to break it.** The token key was rotated with no revocation, and then the new token
revoked with no rotation. Each time, signed requests and a URL for a prefix got 403, and after the
revocation so did a put that had been held open, and all of them after a restart. The script is
right on the release program.

**Cost.** Applications that use the first pair need the new one after a rotation, which also drops
any comments from `keys.toml`. If a front's folder is stolen, revoking that pair's token revokes the
owner's too.

**Topic:** In gateways and the S3 front.
