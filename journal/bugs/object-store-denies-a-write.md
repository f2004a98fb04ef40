# `object_store` reported two writes that had taken effect as definite failures

**How it showed.** It was found by [listing what we inherit](../inherited-behaviour.md). After a completion
in doubt, `WriteMultipart` aborts, and reports the abort's `NotFound`. And a rename whose delete failed
gave that delete's error, though its copy was made.

**Cause.** Each is two requests, and the error told only of the second.

**Fix.** An abort that fails after a completion in doubt is in doubt too, and so is a rename that has
made its copy.

**Test.** `o_14_an_abort_does_not_deny_a_completion_that_is_in_doubt` printed `Object at location film
not found: no such multipart upload`.
`o_14_a_rename_that_has_made_its_copy_is_not_said_to_have_had_no_effect` printed `The operation lacked
the necessary privileges`.

**Attempt to break it.** Ten tasks renamed objects and finished multipart uploads with a timeout of
1 s, through 24 pauses and kills. Of about 6,200 calls, 23 failed. The nine that had taken effect
all said that their outcome was unknown.

**Cost.** None.

**Topic:** In the clients and commands.
