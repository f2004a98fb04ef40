# fsspec's `get`, `copy` and `mv` left objects out

**Found by** an independent test of the libraries.

**How it showed.** `in/x`, `in//x` and `in/./x` landed on one file, and `in/y/` was left out though it had bytes. `mv` of a folder with no `recursive` did nothing. None raised.

**Cause.** Only lists of sources were checked for clashes, every name with a last slash was taken for a marker, and an empty plan was taken for success.

**Fix.** Each of the three raises, and names the object.

**Cost.** A folder that has a name with a last slash and bytes cannot be listed through fsspec.

**Test.** `test_a_get_does_not_leave_out_a_name_that_is_no_path` and `test_a_move_of_a_folder_needs_recursive`.

**Topic:** In the clients and commands.
