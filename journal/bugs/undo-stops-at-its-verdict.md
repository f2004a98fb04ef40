# An undo's verdict hid the rest of its work

**Found by** an independent test of the clients.

**How it showed.** `undo -r NAME` spared the object `NAME`, said that all else was done, and had not begun `NAME/`. And when Python's `undo` spared a name, it reported only 4 to 17 of the 19 that it had put back.

**Cause.** An undo's stream ends with an error if it has spared a name. The command stopped at the first of its two streams' errors, and Python dropped the steps that came in one batch with it.

**Fix.** The command keeps that error until both have ended. Python gives the steps first.

**Test.** `o_137_a_folder_is_put_back_though_the_object_of_its_name_is_spared` and `test_an_undo_that_spares_a_name_reports_all_that_it_has_put_back`.

**Topic:** In the clients and commands.
