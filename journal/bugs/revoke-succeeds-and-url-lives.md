# `presign --revoke` succeeded, and the URL still worked

**How it showed.** The URL's access key had a token of another tenant than the config's, and both
tenants had a bucket of that name.

**Cause.** The command ignored the keys, and wrote the revocation to the config's tenant. A front
reads it from the key's.

**Fix.** The command finds the key that signed the URL, and uses its token if that is of another
tenant. It fails if no key signed it. A key with no token has whatever tenant its front has, which
the command cannot know. So a URL names the tenant that it was made for: a front refuses it in any
other, and the command will not revoke it in any other.

**Test.** `test_it_is_revoked_in_the_bucket_of_its_own_tenant_or_not_at_all`, in
`testing/interop/test_prefix_urls.py`. Without the fix: `200 not found in (403,)`. For a key with no
token, `test_it_works_only_in_the_tenant_in_which_it_would_be_revoked`: `AssertionError not raised`.
The script that first showed it, `revoke-succeeds-and-url-lives.py`, now exits with 0.

**Attempt to break it.** A revoked URL stayed refused after its bucket had been deleted and made
again. But for a key with no token, at a front of another tenant, `--revoke` still exited with 0 and
the URL worked. That was mended, and the same attempt now gets 403. The script is right on the
release program.

**Cost.** Revoking needs the `--keys` that made the URL. A URL is 12 characters longer, and making
one with a key that has no token needs a config.

**Topic:** In gateways and the S3 front.
