# `object_store`'s `BufReader` mixes two versions

**Status:** open. No store can mend it.

**How it showed.** An object was replaced between two reads of one `BufReader`, which gave one old byte and
one new, with no error.

**Cause.** `BufReader` is given the object's description, but keeps only its name and size. It calls
`get_range(name, range)` for each buffer.

**Why no fix is possible.** Take two programs. Each reads the first byte through a `BufReader`, and then replaces
the object. One reads the second byte through that reader, and the other with a `get_range` of its own. The
store gets the same calls from both. Promise 4 forbids giving the second program the old byte, and the first
must not get the new one. To fail both would be to refuse every range of an object that has been replaced. Nor
can the name carry the version, since `object_store`'s own suite requires the name that was asked for.
`BufReader` would have to send the ETag that it was given.

**Test.** `testing/known-bugs/clients/object-store-buffered-reader-mixes-two-versions.py`, which runs both programs,
and is expected to fail.
