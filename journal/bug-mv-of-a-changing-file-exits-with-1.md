# `mv` of a source that changed had two exit codes

**How it showed.** It exited with 1 if the change came during the upload, and with 4 if it came later.
The guide said 4.

**Cause.** The removal's condition failed, and that passed for a condition of the caller's.

**Fix.** Every path exits with 1, and the guide says so. The code 4 means that DEST exists already,
which a script may take for harmless.

**Test.** `a_move_keeps_a_source_that_was_replaced_meanwhile` had expected 4, and now expects 1. It
printed `left: Some(4)`. The script exits with 0.

**Attempt to break it.** A file was edited during its upload, once with a new link as well, so that
only the last check could see it. Both moves exited with 1 and kept the file. The guide now names
another code than it did, but one that holds on every path.

**Cost.** A script that looked for 4 here must look for 1.
