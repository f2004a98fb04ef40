# A transaction saved a failed step's Arrow stream

**Found by** an independent test of [the rule for closes](fsspec-saves-on-a-wrappers-close.md).

**How it showed.** A step failed and was caught inside `with fs.transaction`. Half of its output was saved, as a valid gzip file.

**Cause.** A transaction kept any doubtful close, and counted on a removal after a failure. Only DuckDB makes one.

**Fix.** A wrapper's close is refused in a transaction as it is outside one.

**The rule also read too much from the stack.** Most of that is now told by the calls that the file itself gets.

| What was read | Now |
|---|---|
| Whether the closer is the opener's function, one of its callers, or a module's code | Gone, so a class may open in one method and close in another. |
| Four named closers of pandas and pyarrow, and pandas' opener | Gone for pandas. A stream of Arrow's must be closed by pyarrow's own code. |
| Whether fsspec made the text wrapper | Gone. Every `TextIOWrapper` asks `readable` first, so the job's own saves again. |

Five looks remained, [most of which have since gone](fsspec-guesses-from-frames.md), beyond those of `195dfb0a`, whose search for hidden exceptions is gone. In each, a sound and a failed job make the very same calls on the file. So without the look, both would be saved or both refused.

| The look | The sound job | The failed one |
|---|---|---|
| A file-like object's `close` is under way | `file.write(...)`, `file.close()` | A stage beneath a `TextIOWrapper` that has hidden its exception |
| pandas or pyarrow asks `writable` | `frame.to_parquet(file)`, `file.close()` | A dropped `pa.output_stream(file, compression=...)` |
| `OpenFile` enters or closes the file | A wrapper inside `with fsspec.open(...)` | A wrapper with no block around it |
| pyarrow's own code closes its stream | `write_table(..., filesystem=fs)` | A dropped `open_output_stream` |
| `copy_files` opens it | That call, which drops any refusal | A dropped stream that Arrow's thread closes |

**What was set aside.** To refuse every `close()` but the libraries' would need no inference. But a job's own `close()` is fsspec's contract, and pandas' could still be told only by its caller.

**What failed.** A plain Arrow stream asks `closed` just before its `close()`, and Arrow's destructors do not, so we took that for the job's sign. An independent test showed that a dropped `TextIOWrapper`
on such a stream makes the same two calls, and saved half a job.

**Cost.** A job's own `open_output_stream` cannot save at all. It needs `with fs.open(...)`.

**Test.** `test_p2_c_an_arrow_stream_that_a_failed_job_has_dropped_is_not_saved`, `test_p2_c_a_dropped_wrapper_of_an_arrow_stream_saves_nothing` and `test_a_close_that_can_hide_no_failure_saves`.

**Topic:** In the clients and commands.
