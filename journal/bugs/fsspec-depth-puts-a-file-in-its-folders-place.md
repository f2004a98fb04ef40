# With a depth, fsspec put a file in its folder's place

**Found by** the test of [another fix](fsspec-takes-a-depth-for-a-batch-size.md).

**How it showed.** `copy("tree/", "out/", recursive=True, maxdepth=1)` of a folder with one file wrote the object `out`. A second `mv` of that kind would replace the first.

**Cause.** With a depth, fsspec drops the folders from its list, and then takes what the files have in common for the source.

**Fix.** `copy`, `mv`, `put` and `get` refuse a folder whose files have more in common than the folder.

**Patterns.** An independent test found that `tree/*` takes `tree/d/x` to `out/x` if it matches only the folder `d`. [A refusal of that](../patches/fsspec-refuses-a-pattern-of-one-folder.patch)
failed 12 cases of `fsspec.tests.abstract`, in 2025.2 and 2027.1, which require just that placing. It is what fsspec means by a pattern, so it stays.

**Cost.** Such a call lists its source once more, and must name the file or the subfolder.

**Test.** `test_a_depth_puts_no_file_in_its_folders_place`.

**Topic:** In the clients and commands.
