# The simulator passed although saved objects had vanished

**How it showed.** With the scripts' objects deleted behind their backs, in place of a catalog that loses records, every seed passed.

**Cause.** The last check read what a list returned, and compared no bytes. So it saw a lost chunk, but never a lost record.

**Fix.** The scripts note each object that was confirmed and is meant to stay. Every check that reads all objects now reads those too,
whether or not they are listed, and compares their bytes. That includes the check from one rack, and those after a disaster.

**Test.** `a_lost_record_is_caught` printed `7 saved objects are gone`, with no violation. It deletes them a step later than the first
patch did, when there is sure to be one, and now wants the violation to be `NoLoss`.

**Attempt to break it.** Only read. An object is noted as soon as its write is confirmed and before
it is read back, and the check goes through the union of the notes and the list, so a lost record
and wrong bytes both show.

**Cost.** None.

**Topic:** In the tests.
