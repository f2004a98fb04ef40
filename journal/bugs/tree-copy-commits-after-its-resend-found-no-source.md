# A `cp -r` with a key can take effect after its resend has found no source

**Status:** mended. It was found in trying to break [the note of a refusal](late-attempt-commits-after-a-definite-resend.md).

**How it shows.** A `cp -r` with a key waits in a paused gateway to list its sources. Its resend finds none, and exits with 3.
The sources are then made, and the first run copies them, once.

**Cause.** The resend fails at its list. It knows no object's name, so it sends no write, and the key is neither looked up nor
noted as refused: a key is scoped to one name (O-15).

**What was tried.** To call that outcome unknown was built, and its test passed. It was undone, because the command then exits with 1
for a source that is not found, and scripts rely on 3. fsspec's `copy` has no such term, and keeps that fix. To note a refusal for
every name under a folder would take a new request, and was not built.

**Fix.** The first of those after all, but only with a key: a list that fails or finds nothing is then an unknown outcome. Whoever gives a key
asks what became of it, and the others keep their 3.

**Test.** `o_14_a_tree_that_is_not_found_says_nothing_of_its_key`.

**Topic:** In the clients and commands.
