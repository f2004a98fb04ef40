# `object_store`'s ETag is the version

The adapter for Rust's `object_store` crate gives an object's version as its ETag, and not a hash of
its bytes. A conditional write through it therefore fails after any other write, even one that
restored the same bytes.

**Status:** decided in the first version, and still in force.

## Why

The S3 front's ETag depends on the bytes, so an old one comes back if an object is changed and then
changed back. Users of `object_store` build commit logs on `PutMode::Update`, and a version never
comes back. The price is that one object has different ETags through the two.

**Topic:** Clients and the S3 front. A version never comes back, as a hash of the bytes can.
