# A key could get a public object, and not copy it

**Found by** an independent test of the S3 front.

**How it showed.** The copy got 403.

**Cause.** A stranger's rights went only to a signed get, head or list.

**Fix.** Such a source is read as by a stranger, and put with the key's own rights. Its tags are left behind, since a stranger is shown none.

**Cost.** The bytes pass through the front. In a bucket with versions, a copy of over 10 s is answered with an error, and its retry with the result.

**Test.** `testing/interop/test_public.py`.

**Topic:** In gateways and the S3 front.
