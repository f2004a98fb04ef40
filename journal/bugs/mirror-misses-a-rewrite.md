# A mirror let a rewritten object expire, and a trial run lifted its guard

**Status:** fixed.

**How it showed.** A second independent test of the operator's tools put an object again with the same bytes. Its copy kept its
first age, and expired at the second site. It also ran a mirror from an empty source without `--delete` and then with it, which
emptied the destination.

**Cause.** A look wrote nothing if bytes and labels were equal. The guard held only until some place vouched.

**Fix.** If the source's object is dated after the copy, and neither's mark names the other, the copy is set anew without its
bytes. The marks alone would have renewed every object after a failback or a recovery. The guard also holds for the first
comparison with deletes.

**Cost.** A rewrite is missed if it follows the copy by less than the sites' clocks differ, so the copy expires that much early.

**Test.** `an_object_that_is_written_again_with_the_same_bytes_begins_its_age_again_once` and
`a_trial_without_deletes_does_not_let_an_empty_source_empty_the_destination`.

**Topic:** In the clients and commands.
