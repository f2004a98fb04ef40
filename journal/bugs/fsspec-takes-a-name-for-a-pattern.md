# fsspec took a name with brackets for a pattern

It was found in trying to break [another fix](fsspec-put-with-a-depth-leaves-files-out.md).

**How it showed.** `put`, `get` and `copy` of `["a[1].ts", "b.ts"]` to a folder took only `b.ts`, and raised nothing. By the same rule,
`rm("a[1]")` means the object `a1`.

**Cause.** fsspec takes each source with a `[` for a pattern, and such a pattern does not match its own text. In a list, one that
matches nothing is passed over.

**Fix.** A source raises `ValueError` if it is the name of something that exists, and as a pattern would not match that. The error says
how to write the name. Calls that expand nothing, such as `put_file` or a transfer between two lists, are as they were.

**Test.** All four cases of `test_a_name_with_brackets_is_not_left_out_in_silence` printed `DID NOT RAISE ValueError`, and so did
`test_a_name_with_brackets_does_not_remove_another`.

**Attempt to break it.** Folders with brackets and stars in their names were copied, fetched, moved and removed whole, and by a pattern, and nothing
was left out. Single such names were refused, also through a cache and a `DirFileSystem`. But [a mapping took its keys for patterns](fsspec-mapping-takes-a-key-for-a-pattern.md).
A second attempt put, fetched and copied files and folders of eighteen awkward names, as strings and as paths. Each arrived, or was refused.

**Cost.** A few more requests for each pattern with brackets, which is refused if something has that very name. A recursive transfer
still passes over a listed source that does not exist, as fsspec does everywhere.

**Topic:** In the clients and commands.
