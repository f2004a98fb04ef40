# A download refused `/dev/fd/3`, and a folder that was typed in another case

**Found by** an independent test of the command's fixes. Both had worked before those.

**Cause.** The guard against replacing an open file refused all but standard output. The guard against other spellings took every part of the path that matched the object's name for the object's.

**Fix.** A descriptor is written straight to, as `cp` does. Only the file's own name, and what lies beneath DEST, are checked for their spelling.

**Cost.** None.

**Test.** `a_download_to_a_descriptor_reaches_the_file_that_is_open` and `a_folder_that_was_typed_may_be_listed_in_another_case`.

**Topic:** In the clients and commands.
