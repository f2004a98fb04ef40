# A put that asked to be private was served to strangers

**How it showed.** In a `public-read` bucket, a put with `x-amz-acl: private` succeeded, and a request
with no signature read it. An ACL that gave its owner less than `FULL_CONTROL` was accepted too, and
changed nothing.

**Cause.** An object has no ACL. The front checked a wish for more access than the bucket gives, and
not a wish for less.

**Fix.** One test for puts, copies, forms, uploads and `PutObjectAcl`, with the ACL in a header, a
query or a field: the object must be about to have that ACL anyway.

Under a public *policy*, S3 accepts `private` and serves the object, and some libraries send it
unasked. So it may be a default, or a wish. Accepting it leaks in silence, and refusing it costs one
setting in the client, so it is refused. `bucket-owner-full-control` is accepted there.

**With a key.** A repeat must get its first result, though the bucket has been published since. There
is no put that only looks for a receipt, but a completion with no parts does (O-66). If that finds
one, the write goes on to be replayed. Otherwise the answer is a `500` with the cause, since an earlier
request may still be on its way.

**Wrong guesses.** That the look always ends with `KeyReused`: to its key a completion is a put, so it
can succeed. And that it would serve for the beginning of an upload, whose receipt has a derived key.
A key that a put had used would have let a private upload begin. So the repeat of such a beginning
gets the `500`, and not its id. One gap is left: a receipt that expires, after its 24 hours, between
the look and the commit.

**Tests.** Three in `testing/interop/test_public.py`, with `private` or `narrows` in their names. Each
fails on `ef32bf44`.
