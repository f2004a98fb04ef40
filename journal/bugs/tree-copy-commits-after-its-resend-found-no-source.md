# A `cp -r` with a key can take effect after its resend has found no source

**Status:** open. It was found in trying to break [the note of a refusal](late-attempt-commits-after-a-definite-resend.md).

**How it shows.** A `cp -r` with a key waits in a paused gateway to list its sources. Its resend finds none, and exits with 3.
The sources are then made, and the first run copies them, once.

**Cause.** The resend fails at its list. It knows no object's name, so it sends no write, and the key is neither looked up nor
noted as refused: a key is scoped to one name (O-15).

**What was tried.** To call that outcome unknown was built, and its test passed. It was undone, because the command then exits with 1
for a source that is not found, and scripts rely on 3. fsspec's `copy` has no such term, and keeps that fix. To note a refusal for
every name under a folder would take a new request, and was not built.

**Test.** `testing/known-bugs/clients/tree-copy-commits-after-its-resend-found-no-source.py`, which is expected to fail.

**Topic:** In the clients and commands.
