# A mirror vouched for lost copies if as many had been lost before

**Found by** an independent test of the mirror.

**How it showed.** Five objects were lost and deleted, and two copies were lost while the mirror was stopped. It went on, and sent neither.

**Cause.** It compared only the counts.

**Fix.** The answer has a hash of each lost name. The place keeps their sum, and a running mirror the set, so that its own repairs do not start it again.

**Cost.** Up to 4 KB in an answer, and one more comparison if the set has shrunk while the mirror was stopped.

**Test.** `a_lost_copy_is_sent_again_though_no_more_objects_are_lost_than_before`.

**Topic:** In the clients and commands.
