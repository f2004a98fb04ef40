# A mirror vouched for objects that its destination lacked, or could not read

**Status:** fixed.

**How it showed.** An independent test of the mirror found five ways: a second mirror's place in a bucket that had been made
again, a restored record whose bytes were gone, a recovered destination's `complete_ms`, a delete at the destination between two
runs of `--once`, and a mistyped folder. A folder's marker also stopped a mirror into the top of a bucket.

**Cause.** Any document of the right name was taken for the mirror's own place, a record for its bytes, and the source's feed for
all that could have changed.

**Fix.** A place has an id and a count of its saves. A recovery voids it, and the next comparison reads every copy that was
brought back. `--once` always compares, and refuses an empty folder on its first run. A marker whose name would be empty is passed
over. A mirror that keeps running [came to watch its destination](running-mirror-misses-deletes-at-its-destination.md) later.

**Cost.** `--once` looks at every name, and the first comparison after a recovery reads the whole destination.

**Test.** The last four of `testing/system/mirror/accounting.rs`.

**Topic:** In the clients and commands.
