# `mv` of a source that changed had two exit codes

**How it showed.** It exited with 1 if the change came during the upload, and with 4 if it came later.
The guide says 4.

**Cause.** To the library, a file that changes is a source that has failed, like any other.

**Fix.** If the source of a move fails, and the file has changed since the move began, that is a failed
condition. A first fix made every path exit with 1, and changed the guide. It was undone, since a promise
is mended by the code.

**Test.** `a_move_of_a_file_that_changes_during_its_upload_exits_with_4` printed `left: Some(1)`.

**Attempt to break it.** Not yet made.

**Cost.** One more `stat` for each file that is moved. A script cannot tell this from `--if-absent`
finding DEST by the exit code alone, and must read the message.
