# A repeated `finish` failed for certain, though it was saved

**Found by** an independent test of the libraries.

**How it showed.** The link was down during the repeat, and the error was a definite one. In Go, the error of a put whose source was a failed download matched both outcomes.

**Cause.** `finish` lists the parts first, and returned that read's error as it was. Go's error unwrapped to its source's.

**Fix.** Any error of that list is an unknown outcome, but for those that settle a chosen key. Go hides an inner error that has the other outcome.

**Cost.** A first `finish` that cannot reach the cluster is unknown too.

**Test.** `o_14_a_finish_that_cannot_ask_is_not_said_to_have_had_no_effect` and `TestO14NoStepOfARepeatSaysThatItHasFailed`.

**Topic:** In the clients and commands.
