# The resend of a saved write was reported as having had no effect

**How it showed.** A put was saved, and its answer lost. Sent again with its key while the outage
lasted, as the guides say, it ended with an error that meant "no effect". A bad token did the same. It
was so in Rust, Python, Go and the commands.

**Cause.** Doubt belonged to one call, and each call began with none.

**Fix.** A key that the caller brings begins in doubt. Only an answer for which the catalog has looked
the key up ends that, or a request that can never have been valid (O-14). The cause stays attached:
`Error::cause_kind` in Rust, `Error.Err` in Go. In Rust, a key from `Client::new_key` counts its calls,
so its first is known to be the first. It shares its fix with [the
delete](delete-reported-as-failed-takes-effect.md).

**Test.** `o_14_the_resend_of_a_saved_write_is_unknown_until_the_catalog_has_answered` printed `part of
the cluster is unavailable: connecting to 127.0.0.1:1`, and its twin in Go `got keelhaul: put .../a:
timed out: no gateway can be reached`. The script exits with 0. Five Rust tests had expected a definite
failure from a write with a chosen key. They now make the same write with a key that is known to be new,
and expect the same. `TestO30AnUploadGoesOnFromItsCheckpoint` expects the source's error, and that no
object exists.
Two tests of a resend whose key has expired now find `KeyExpired` as the cause.

**Attempt to break it.** From Python, a saved put, large file, writer, copy and delete were each
sent again with the catalog, the storage nodes and the gateways paused in turn. Each got its result
or was unknown. But a definite `BucketNotFound` did not stop an earlier call's attempt that waited
in a paused gateway, which was [another bug](late-attempt-commits-after-a-definite-resend.md).
The script is right on the release program.

**Cost.** The first use of a chosen key cannot be told from a resend. So its failure for lack of a
gateway, a right, or a sound source now reads "the outcome is unknown", followed by the cause. Through
the S3 front, with an `Idempotency-Key`, that is a 500. Each write of the Rust client makes one more
small allocation.

**Topic:** In the clients and commands.
