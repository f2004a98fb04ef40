# A version forgot its earlier numbers, and when it was not current

**Status:** fixed.

**How it showed.** Independent tests of versions. The number that a list had shown stopped selecting its version after one more
tagging, and until then gave stale tags. An undo restored a version that had been replaced at the wanted time, called a name
unchanged though its tags differed, and was misled by one gateway's clock. A marker that became the latest between two pages was
never listed. A new bucket served a deleted one's bytes by their number.

**Cause.** A record had only its first and last number, its last time of replacement and one clock's date. A garbage note was
preferred to the version itself, and named no generation. A marker that returned left its place among the kept rows.

**Fix.** `Past` has the runs of a version's numbers, the time in which it was away, and the shard's date if that is over 2 s from
the gateway's. An undo refuses a time on which the two clocks disagree, and compares tags. A marker leaves its row, as an object
does.

Letting every number from the id to the last select a version was wrong: after a removal or a restore, those between were other
versions', so a repeated `rm --version` would have destroyed the survivor. Dating versions by the logical clock was dropped, since
that loses minutes a day. Going by the shard's wall clock alone would only move the fault.

The first fix kept one absence, from the first replacement to the last return. A test of that fix showed an undo passing over a name
that had been undeleted twice, so a version now keeps up to 32.
A commit that stalls for over 2 s looks like a gateway's slow clock, so an undo to a time within that stall is refused too.

**Cost.** A few bytes in such records. A repeated undo takes two heads for each name. A version keeps 32 runs of numbers, and its
id for ever. `--since 10m` is still counted back from one gateway's clock, and the second run of an interrupted undo still reverts
what was written during the first, which stays among the versions.

**Test.** `testing/system/client/numbers.rs`, and `o_137_an_undo_refuses_...` in the audit suite.

**Topic:** In the catalog.
