# After a large put was damaged, its retry with the same key was refused

**How it showed.** A put of 100 MiB got `BadDigest`, and every retry with the true body got
`IdempotencyParameterMismatch`, though nothing was saved.

**Cause.** The checkpoint of the damaged bytes stayed. A source that cannot be read again could not
start over when it differed from that, and reported the key as used. The Go client did the same when
it was short of memory.

**Fix.** An upload whose source says that it was damaged throws its checkpoint away. One that
differs from a checkpoint, and cannot start over, throws that away and fails with an error that is
not the key's result, so its retry succeeds. Only a committed body gives `KeyReused`.

**Test.** `test_p3_d_the_retry_of_a_large_put_that_was_damaged_succeeds`, in
`testing/interop/test_repeats.py`. Without the fix it got 400 for 200. For a pipe that differs, Go's
`TestP3dAPipeThatDiffersFromACheckpointLeavesItsKeyUsable` got `the idempotency key was used for
another request`, and Rust has `p3_d_a_pipe_that_differs_from_a_checkpoint_leaves_its_key_usable`,
which got `left: Err(KeyReused)`. The script that first showed it,
`retry-after-bad-digest-refused.py`, now exits with 0.

**Attempt to break it.** Bodies of 70 MiB were damaged as a part, under a SHA-256, twice in a row,
and before a cut. The true body was then saved at its first retry, or after a cut at its second,
which followed a 503. The damaged body was refused from then on. The script is right on the release
program.

**Cost.** Such a failure takes one more round trip. If a sound attempt with the same key is under
way, it may have to be sent again.

**Topic:** In gateways and the S3 front.
