# `mv` of a source that changed had two exit codes

**How it showed.** It exited with 1 if the change came during the upload, and with 4 if it came later.
The guide says 4.

**Cause.** To the library, a file that changes is a source that has failed, like any other.

**Fix.** If the source of a move fails, and the file has changed since the move began, that is a failed
condition. A first fix made every path exit with 1, and changed the guide. It was undone, since a promise
is mended by the code.

**Test.** `a_move_of_a_file_that_changes_during_its_upload_exits_with_4` printed `left: Some(1)`.

**Attempt to break it.** It held. The script passes unchanged, as do four others about `mv`. Against a
real server, files of 20 KB, 24 MiB and 140 MiB were appended to, truncated, edited with their time put
back, or replaced during the upload, with and without `-r`. All 24 moves exited with 4 and left the
source, and the object was absent or had exactly the old bytes. A missing bucket still gave 3. In four
more moves the connection was cut too: the one whose outcome was unknown said so and exited with 1, and
the others exited with 4. A mere `chmod` during the upload also counts as a change. `mv` takes no
`--idempotency-key`. The test was only read: a late upload gives 4 as well, so chance should not fail it.

**Cost.** One more `stat` for each file that is moved. A script cannot tell this from `--if-absent`
finding DEST by the exit code alone, and must read the message.

**Topic:** In the clients and commands.
