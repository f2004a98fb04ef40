# A policy with CR LF came back as text that was not JSON

**How it showed.** `GetBucketPolicy` gave `&#13;` for each carriage return.

**Cause.** The front escaped them, as XML needs, in every answer that was in memory.

**Fix.** It does so only in XML.

**Test.** `test_a_policy_comes_back_as_it_was_put`, in `testing/interop/test_public.py`. Without the
fix, the policy began `{&#13;`. The script that first showed it,
`policy-with-crlf-comes-back-corrupt.py`, now exits with 0.

**Attempt to break it.** Policies with lone CRs, with CR LF at both ends, and with `<?xml` and
`&#13;` in a string came back byte for byte from another front. So did objects of type XML, and a
name with a CR was still escaped in a list.

**Cost.** None.

**Topic:** In gateways and the S3 front.
