# fsspec's files guessed from their callers, and one that was entered by hand dropped its write

**Found by** a review of [the rule for closes](fsspec-transaction-saves-a-dropped-arrow-stream.md), and an independent test of the libraries.

**How it showed.** After `file.__enter__()`, a `BufferedWriter`'s close returned, and nothing was saved. And five new looks at stack frames decided whether a close saved.

**Cause.** A doubtful close waited for any block that seemed to be open.

**Fix.** It waits only for the file's own block, and is otherwise refused. `with` fetches `__exit__` before it enters, which a call by hand does not.

| The look | Now |
|---|---|
| pandas or pyarrow asks `writable` | Gone. Whoever asks counts as a wrapper. |
| pyarrow's own code closes its stream | Gone. A wrapped file saves if its last two writes are the end mark of Parquet, Arrow or ORC, made with no failure under way. |
| `OpenFile` enters or closes the file | Gone. The end of `with fsspec.open(...)` is told by the test that cached files already had. |
| A file-like object's `close` is under way | It stays, in place of `195dfb0a`'s search of frames and heap for the same case. It can only refuse. |
| `copy_files` opens the file | It stays, as one more name in `195dfb0a`'s test for files that Arrow opens. |

An independent test found that `with fsspec.open_files(...)` and Feather 1 were then refused. Both save again.
It also saved half a job from a dropped Arrow stream, on a file that pandas had had before. A text wrapper had excused every later one, and now excuses only itself.

**Why two stay.** A stage that has hidden its exception makes the same `write` and `close` as pandas' `to_pickle`. Without the look, half a job is saved or pandas is refused.
A trace showed that `copy_files` drops whatever a close raises, so a refusal would lose the file in silence. Its calls are those of a stream that is dropped as its thread ends.

Both were then taken out, and the tests of closes and of libraries were run.

| Attempt | Result |
|---|---|
| Without the two looks | A failed job replaced an object, in `test_p2_c_an_exception_that_native_code_raises_and_hides_saves_nothing`. The test that calls `copy_files` failed too. |
| [Also refuse every close that is then in doubt](../patches/fsspec-refuses-in-place-of-frames.patch), and ask no frame whether `with fsspec.open(...)` is ending | No failed job was saved, but 17 of 62 tests failed: pandas could not write CSV, JSON, pickle or Stata, and a job could not open a file and close it. |

The second also shows that the end of `with fsspec.open(...)` is a new use of an old look: `195dfb0a` asked it only for cached files.

**What was set aside.** fsspec flushes just before it closes, and no buffered wrapper does. But a job may flush too, and then fail.

**Cost.** These now raise, and name `with fs.open(...)`: a wrapper's close inside `with fsspec.open(...)`, and a bare close after pyarrow has written CSV or a stream.

**Test.** `test_a_wrappers_close_leaves_the_saving_to_a_block`, `test_p2_c_the_end_mark_of_a_dropped_writer_saves_nothing` and `test_what_arrow_writes_with_no_end_mark_needs_a_block`.

**Topic:** In the clients and commands.
