# Two writes with no key were hedged as reads

**Found by** an independent reading of the clients.

**How it showed.** `save_mirror_place` and `raise_absences` could get rivals, against O-80, and one that got no answer was said to have had no effect.

**Cause.** Both share a request with a read, and went as that.

**Fix.** They go as changes, like the other writes that have no key. Every other use of a read was checked, in both clients.

**Test.** `o_14_a_mirrors_changes_that_get_no_answer_are_in_doubt`.

**Cost.** A mirror's save at a gateway that half works waits for that gateway's refusal, or for the client to leave it.

**Topic:** In the clients and commands.
