# A compressed write through fsspec ended cleanly, and saved nothing

**How it showed.** `with fs.open(path, "wb", compression="gzip")` raised nothing, and the old object
stayed.

**Cause.** fsspec returns the codec, whose `close` leaves open the file under it. Other file systems
save when that file is collected, and ours aborts then.

**Fix.** `open` returns one file that stands for the codec and the upload. Its `close` ends the codec
and then commits. An exception, or dropping it, aborts both.

**Test.** `test_p2_c_a_compressed_write_is_saved_if_it_ends_well` printed `Right contains one more item:
'bucket-0/plain'`, and failed for each of four codecs. The script exits with 0.

**Attempt to break it.** Compressed writes were made with `infer`, with `lzma`, by `write_text`,
through `DirFileSystem` and `simplecache::`, and in a transaction. All were saved. `fsspec.open(url,
compression=...).open()` still saved nothing, and `pipe_file` ignored `compression`. Both were
mended, and tried again.

**Since then.** `fsspec.open(url, compression=...).open()` wraps the codec itself, and still saved
nothing. So the two are now joined in fsspec's table of codecs, which both ways use, and `open` is no
longer overridden. `test_a_compressed_file_from_an_open_file_is_saved_when_it_is_closed` failed before
that. `pipe_file` refuses `compression`, which it had ignored.

**Cost.** What is returned is not a `GzipFile`, so it lacks that class's own attributes.

**Topic:** In the clients and commands.
