# fsspec's `put` with a depth or a pattern left files out

It is what was left of [a wider bug](bug-fsspec-leaves-files-out.md).

**How it showed.** It was found by reading. A `put` with `maxdepth`, or of a pattern such as `in/**/*.ts`, passed over the
files of a folder that was behind a link or could not be read, and raised nothing.

**Cause.** The check for such folders ran only for a recursive `put` with no depth. It judged by the list of files that fsspec had
found, which does not show what a pattern or a depth has left out on purpose.

**Fix.** The check follows fsspec's own search, folder by folder. It raises for one that cannot be read, or is behind a link, if that
is within the depth and could hold a match.

**Test.** All three cases of `test_a_depth_or_a_pattern_leaves_no_file_out_in_silence` printed `DID NOT RAISE ValueError`.

**Attempt to break it.** None has been made yet.

**Cost.** Each local folder is listed once more. A pattern that could match behind a link to a folder is now refused.
