# One tenant could fill the root shard, even with a token that only reads

**Found by** an independent test of access.

**How it showed.** With a `quota` of 48 MiB on the members, a tenant whose own quota was 0 saved mirrors' places until another tenant's puts failed. With 16 MiB, 300,000 requests
of a token with only `read` did the same.

**Cause.** Nothing counted a tenant's rows in the root. And a read of a missing bucket's settings that had a `call` recorded its refusal for any token that could see the name.

**Fix.** Each tenant has [a share](../shares-of-the-root.md). A read with a `call` takes `manage`, as the change that it is for does. A list that begins an undo also wrote to the
catalog, and now takes a right to write or delete.

**Tests.** The two in `crates/catalog/tests/behaviour/shares.rs`, and `s_4_a_token_that_may_only_read_has_nothing_recorded`.

**Cost.** Catalog format 7.

**Topic:** In gateways and the S3 front.
