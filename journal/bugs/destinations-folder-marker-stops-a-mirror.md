# A folder's marker at the destination stopped a mirror with `--delete`

**Status:** fixed.

**How it showed.** An independent test mirrored a bucket into a folder that had an S3 marker.

**Cause.** That marker's name at the source is empty, and only the other end was tested for that.

**Fix.** It is passed over at either end.

**Cost.** None.

**Test.** The end of `one_run_passes_over_a_folders_marker_and_fails_for_a_folder_that_is_not_there`.

**Topic:** In the clients and commands.
