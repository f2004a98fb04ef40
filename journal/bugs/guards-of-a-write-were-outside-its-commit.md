# A write's retention, condition and count of parts were checked outside its commit

**Status:** fixed.

**How it showed.** Independent tests of versions and of the S3 front found five cases. A front that died between two commits left
a version with no retention. A gateway whose clock was ten minutes ahead made a retention of five minutes lock nothing. `upload
finish` ignored the condition and the retention with which S3 had begun the upload. `finish(1)` and part 2 both succeeded, in half
of 200 races. And an undo destroyed 4,000 of 5,000 objects when keeping was turned off as it ran.

**Cause.** Each rule was a client's or the front's: a second commit, a suffix of the upload's id, a list before the commit, one
look at the settings. A retention was stored as its date less the gateway's.

**Fix.** The shard has them all (O-64, O-65, O-137, O-138). A write carries a date, which is only shown, and the time that is
left, which the shard counts. An upload's record has its condition, its retention, the version on which it began, and a count of
added parts. A set that has an undo's shape is refused if its victim would not be kept, which also protects older clients.

Three designs were dropped. Taking the longest of the times that the front's, the gateway's and the leader's clocks give would let
one clock at 1970 lock a version for decades. Putting the date in the request's digest would make the repeat of a write from
before the upgrade a reused key, so a receipt has it apart, as `terms`. And a true count of parts is unknown for an upload that is
open at the upgrade, while a count of additions need only stay the same.

**Cost.** Catalog 3, shard 3, backup 3 and a new protocol between nodes, so the upgrade takes a full stop. Every part rewrites its
upload's record. A put's retention outlasts its date by as long as the put took. An upload that S3 began before the upgrade has
its condition and retention only if S3 completes it.

**Test.** `testing/system/client/guards.rs`.

**Topic:** In the catalog.
