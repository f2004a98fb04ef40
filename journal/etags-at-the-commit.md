# The S3 front sends an ETag at the end of the body, and the catalog tests it

An ETag is an MD5, which only the S3 front computes, and which is known only when the body ends. So
it travels in the frame that ends the body, in a small field that the gateway does not interpret,
with S3's own checksum and the sizes of the parts. The catalog stores it, and tests `If-Match`
against it at the commit, so the front keeps no state.

**Status:** decided in the first version, and still in force.

## The option that lost

`If-Match` could have been a read of the object's metadata, and then a put on the condition that its
version is unchanged. But a retry with the same `Idempotency-Key` would find another version, and be
refused as a different request.

## What the S3 library leaves to us

`s3s`, the library that the front is built on, parses and verifies well, but reading its source
showed what it leaves to us:

- It holds a whole `aws-chunked` chunk, of up to 4 GiB, and a whole POST form, before the signature
  is known to be good for it. `crates/s3/src/intake.rs` bounds what it may take from a
  connection.
- It accepts `x-amz-` headers that were not signed. A presigned PUT plus `x-amz-copy-source` would
  have read any object.
- An `aws-chunked` body may simply stop, and its trailer may be missing. We hold it to its declared
  size, and demand the trailer.
- It takes a sub-resource that it does not know for the plain operation, so `RenameObject` would
  have stored an empty object.

And ffmpeg closes its connection straight after its last chunk. By default hyper then drops the
request, and with it the upload.

**Topic:** Clients and the S3 front. The front then keeps no state.
