# A repeated `cp` to another cluster failed once its source had changed

**Status:** fixed.

**How it showed.** An independent test of the second site ran `cp --idempotency-key --dest-config` again after a put at the
source. It exited with 4, though the copy was saved.

**Cause.** To the destination such a copy is a put, and a put's key is compared by its bytes.

**Fix.** A keyed copy has a digest of its source's name and its options in its tag, which its receipt keeps. The command first
asks for its key's result, with a new form of `Probe`. To give puts a `purpose`, as copies have, would have needed the same in
completions and checkpoints, and a source that still exists.

**Cost.** One more request for a keyed copy, and two fields in the protocol. A copy from before the upgrade, or to an older
cluster, is still known by its bytes.

**Test.** `o_109_a_repeated_copy_gets_its_first_result_whatever_has_become_of_its_source`.

**Topic:** In the clients and commands.
