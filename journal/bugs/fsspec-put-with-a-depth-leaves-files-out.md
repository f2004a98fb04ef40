# fsspec's `put` with a depth or a pattern left files out

It is what was left of [a wider bug](fsspec-leaves-files-out.md).

**How it showed.** It was found by reading. A `put` with `maxdepth`, or of a pattern such as `in/**/*.ts`, passed over the
files of a folder that was behind a link or could not be read, and raised nothing.

**Cause.** The check for such folders ran only for a recursive `put` with no depth. It judged by the list of files that fsspec had
found, which does not show what a pattern or a depth has left out on purpose.

**Fix.** The check follows fsspec's own search, folder by folder. It raises for one that cannot be read, or is behind a link, if that
is within the depth and could hold a match.

**Test.** All three cases of `test_a_depth_or_a_pattern_leaves_no_file_out_in_silence` printed `DID NOT RAISE ValueError`.

**Attempt to break it.** An ordinary user made some 2,200 puts of random trees, patterns and depths, each with at most one obstacle, and compared
them with the same tree without it. Two kinds still left files out: a folder of mode 444, whose names can be listed but not looked
at (115 puts), and a link into a folder that may not be entered (26). The check now lists each folder as fsspec does, and opens each
link. Without that, both cases of `test_a_folder_that_is_partly_shut_is_not_passed_over` printed `isinstance(None, PermissionError)`. The same
puts then left out nothing that was within the depth, and 56 were refused for an obstacle that turned out to hide no match. The attempt also found
[a bug with brackets](fsspec-takes-a-name-for-a-pattern.md). The tests passed 20 times in 20 on two busy cores.

**Cost.** Each local folder is listed once more. A pattern that could match behind a link to a folder is now refused.

**Topic:** In the clients and commands.
