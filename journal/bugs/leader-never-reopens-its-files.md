# A leader whose disk had failed once could stay silent for good

**How it showed.** Once, in the search that fails each system call, a leader's sync failed, and it did
not open its files again in the 46 s before it was killed. Nothing was lost. About 170 more episodes
did not show it.

**Cause.** This was found by reading, and is **not proved to be what happened**. A member opens its
files again only when nothing holds the old ones. A call that is put in the driver's inbox just as
the driver ends is not dropped until the inbox is. Its caller waited for that, and itself held the
inbox and the files.

**Fix.** A caller stops waiting when the inbox closes.

**Test.** `a_call_that_reaches_the_inbox_as_the_driver_ends_is_not_waited_for`, a unit test that makes
the two halves of the sending by hand. Without the fix it printed "the caller keeps the run's files
open". No test with real nodes can hit that moment.

**Attempt to break it.** Under writes, the leader's sync was failed 43 times in two minutes. It was
ready again each time, and none of 24,422 names that were looked up was missing. That was not run
without the fix, and is unlikely to have met the race.

**Cost.** Each batch of commands takes one more short lock.

**Topic:** In the catalog.
