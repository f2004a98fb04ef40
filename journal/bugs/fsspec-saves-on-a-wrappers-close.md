# A wrapper's close saved half of a failed job

**Found by** an independent test of the libraries.

**How it showed.** Four ways. An Arrow stream that a failed job had dropped closed its file from a destructor. A wrapper [hid an exception](python-saves-after-an-exception-it-cannot-see.md). `AsyncExitStack.aclose()` in a `finally` ended an asyncio writer's block cleanly. And DuckDB did not remove a failed `COPY` that went straight onto an old name. The search for hidden exceptions also refused a sound `COPY`.

**Cause.** A close saved unless some trace of a failure was found, and these leave none.

**Fix.** The default is reversed. A close saves only if it is the job's own: from the function that opened the file or its callers, with no wrapper on the file, or from one of five named functions of fsspec, pandas and pyarrow. Any other leaves the saving to the file's block, or is refused. In a transaction it may make a new object, but not replace one. The search of the heap for hidden exceptions is deleted. The asyncio writer heeds the blocking one's vetoes, and refuses an end in another task.

**What was set aside.** Reading the caller's opcode would be one more guess, and misses a destructor inside a call. Refusing every `close()` needs no look at callers at all, but ends pandas' writes, and plain open, write and close.

**What a test of the fix found.** `OpenFile.close()` did not save a file that a wrapper had closed. A job's own close was refused once pandas had written to the file, and so were
`write_metadata` and a text file's block in a helper. Arrow's `copy_files` dropped our refusal. The asyncio writer took an outer handler's error for its own. These are mended, with tests.

**The rule has since been [narrowed](fsspec-transaction-saves-a-dropped-arrow-stream.md),** which took back most of the cost below.

**Cost.** `with io.TextIOWrapper(fs.open(...))`, Arrow's `open_output_stream`, and a class that opens a file in one method and closes it in another now raise, with a message that names the safe way. A job that catches its own failure inside a block, and then ends that block cleanly, still vouches for what it wrote.

**Test.** `test_p2_c_an_exception_that_native_code_raises_and_hides_saves_nothing`, `test_p2_c_an_arrow_stream_that_a_failed_job_has_dropped_is_not_saved`, `test_p2_c_an_async_stack_that_is_closed_by_hand_is_no_clean_end`, `test_p2_c_a_failed_copy_straight_onto_an_object_leaves_it` and `test_a_copy_that_was_refused_succeeds_in_a_transaction`.

**Topic:** In the clients and commands.
