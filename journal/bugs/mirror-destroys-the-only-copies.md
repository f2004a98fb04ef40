# A mirror followed a source that had gone back, and overwrote what others had written

**Status:** fixed.

**How it showed.** An independent test of the mirror put a `serve` back from a copy of its folder, and ran a mirror with `--part`
after a restore. Both times the destination lost the only copies of later writes. After a failover, a mirror that returned
replaced what the second site had confirmed since.

**Cause.** A cursor past the feed's end counted as expired, and once the feed had grown it counted as good. Only the place of
exactly the same route was looked at. Nothing told a copy from any other object.

**Fix.** A cursor has a digest of the last entry that it has passed in each range, and the feed says `went_back`. Places of
overlapping routes count too. Each copy has a mark, and a look destroys only what it can [account
for](../../docs/design/mirror.md#whose-object-it-is). An attribute would not do as the mark, since users see those and an object
may have no room for one. Nor would dates alone, since two mirrors may run.

A test of that fix found that an older place adopted everything up to the upgrade, so it now adopts only up to its `complete_ms`. To inherit
the time of adoption from overlapping places made `--forget` useless, and was taken out. The first mark also [outlasted an undo and a move](mirror-takes-others-writes-for-copies.md).

**Cost.** Four more bytes in a cursor for each range, one more key in each read of a feed, and 18 bytes in each copy's record. The
protocol gains `Tag.copy_of` and `Failure.went_back`, which older clients ignore.

**Test.** The first three of `testing/system/mirror/accounting.rs`.

**Topic:** In the clients and commands.
