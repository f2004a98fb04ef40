# An fsspec mapping took a key for a pattern

It was found in trying to break [another fix](fsspec-takes-a-name-for-a-pattern.md).

**How it showed.** `delitems(["a*"])` deleted that key and three others. `mapping["a?"]` gave a dict of other keys' values, and a key with
brackets could be written but not read.

**Cause.** fsspec's mapping passes its keys, and its root in `clear`, to `cat` and `rm`, which expand patterns.

**Fix.** Our mapping reads and removes such a key by the calls that expand nothing, and `clear` escapes its root.

**Test.** All three cases of `test_a_mappings_key_is_no_pattern` failed, the first with `assert {'bucket-1/m/...': b'its own'} == b'its own'`. The
calls that first showed it now give each key's own value, and remove no other.

**Attempt to break it.** Eighteen awkward names were each a root and a key, in a plain mapping, behind a cache and in a `DirFileSystem`.
No key was taken for another. But where the `DirFileSystem`'s own folder was called `a*`, `delitems` and `clear` removed the objects of other
folders. The mapping now judges the whole path. Without that, `test_the_folder_beneath_a_mapping_is_no_pattern` printed `Right contains 1 more item`,
and with it the same run removed nothing else. The second fix held in someone else's 126 mappings, with six folder names and three roots, in nested `DirFileSystem`s
and above or below a cache. Each was written, read, listed, partly removed and cleared, and no other object changed. `clear` of `a*` is refused if there is also a folder
`a[*]`. Behind fsspec's `simplecache`, a key that has been read and then removed is still read from the cache.

**Cost.** `getitems` and `delitems` take such keys one at a time.

**Topic:** In the clients and commands.
