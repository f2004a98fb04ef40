# An edit that kept a file's time was saved torn, and `mv` removed the file

**How it showed.** A file was edited in place during its upload, and its time of modification put back.
The object mixed both states, and `mv` removed the file.

**Cause.** `FileSource` and `mv` compared only the size and `mtime`.

**Fix.** `FileSource` compares `ctime` too, which cannot be set back, unless the count of links has
changed. Before `mv` removes a file whose `ctime` has moved for any reason, it reads the file again and
compares its checksum with the copy's. The Go client has the first check too, on Linux.

**Test.** `p2_c_a_file_that_is_edited_and_keeps_its_time_is_not_saved` printed ``called
`Result::unwrap_err()` on an `Ok` value``. `a_move_takes_all_the_names_of_one_file` guards the exception
for links. The script exits with 0.

**Attempt to break it.** A file was edited during a slow upload: with its time put back, with a new
link as well, and through a mapping whose pages were dirty already. The mapping moved no time, so
`mv` saved a mix and removed the file. That was mended, and `mv` now keeps the file in all three
cases. `cp` still missed the edit that comes with a new link, which was [mended
later](edit-that-moves-no-time-is-saved-torn.md).

**Since then.** A store through a mapping moves no time while its page is dirty. So `mv` now always
compares the checksum, which reads each file twice. And in Rust and Go, a file that was modified in the
last two minutes is synced before it is read, after which a store does move its times. That delays the
upload of a file that has just been written by the time of its writeback. On a file system in memory,
only `mv` can tell. `test_p2_c_a_file_that_is_edited_through_a_mapping_is_not_lost` printed `assert 323
<= 1`, and `TestP2cAFileThatIsEditedThroughAMappingIsNotSaved` printed `got <nil>`.

**Cost.** A file that is renamed, or given a new mode or owner, during its upload now fails it. The sync
has since given way to [a second reading](edit-that-moves-no-time-is-saved-torn.md).

**Topic:** In the clients and commands.
