# fsspec acted on other objects than it was given

**Found by** an independent test of the connectors.

**How it showed.** Tuples of paths swapped their contents. `touch("show/")` emptied the object `show`. A copy up a folder replaced a source before it was read. `rm` of `why?` removed `why2`. An append behind a cache erased a newer write. A missing source in a list, all that was under `//`, and an empty folder that moved were passed over.

**Cause.** fsspec's base class pairs only lists, drops a last slash, and takes any name for a pattern. Its caches emulate appending on their own copy.

**Fix.** Every sequence becomes a list. A copy makes the plan that a move does, and an empty folder's marker moves. The other cases are refused before anything changes. The same test found that `writelines` did not abort on its iterator's error, and that `get_file` changed a file's owner. Both are mended.

**Cost.** A list of sources is expanded once more.

**Test.** `test_tuples_are_paired_in_order_and_no_source_may_be_missing`, `test_a_call_that_would_destroy_other_data_is_refused`, `test_an_empty_folder_moves_and_a_nameless_one_is_not_passed_over` and `test_p2_c_lines_that_fail_abort_their_upload`. No test covers the owner.

**Topic:** In the clients and commands.
