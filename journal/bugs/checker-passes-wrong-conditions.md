# The checker passed a put that was wrongly told that its condition failed

**How it showed.** A put is in doubt, and a refused "if absent" shows that it took effect. A put "if version 1" is refused, and then
the name is seen to have version 1. `keelhaul-check` exited with 0.

**Cause.** A version that no answer had named could fail any condition, and the model did not remember that it must then be another.
Pruning also dropped such a refusal, as it took a version to begin when it was first seen. The test's reference used the same model.

**Fix.** An unnamed version keeps the numbers that it has been ruled out from. A refusal is dropped only if it began before any put
could have made its version.

**Test.** `TestAVersionThatFailedAConditionIsNotThatVersion` printed `a read finds the first: the verdict is 0`. The reference is now
a true register of its own, which tries every version for each put in doubt, and `TestInventedHistoriesAreJudgedAsATrueRegisterWould`
compares the two on 100,000 histories. Without the fix they differed in round 622. The script prints `RIGHT`.

**Attempt to break it.** The checker was compared with the new reference on 500,000 further
histories, with another seed, up to nine calls, more versions and three times the overlap. No
verdict differed, either way. The script is right on the release program.

**Cost.** None that shows: a key with a million events took 23 s before and after.

**Topic:** In the tests.
