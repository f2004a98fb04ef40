# In an `ExitStack`, a wrapped Python writer was saved although the job raised

**How it showed.** A later entry of the stack raised from its own exit, and the half that had been
written replaced the object.

**Cause.** `close` looked for an exception in `sys.exception()`. A stack catches what one exit raises,
and only passes it to the next as an argument, which `TextIOWrapper` and fsspec's `OpenFile` ignore.

**Fix.** `close` also looks at the arguments of each `__exit__` and `__aexit__` that is among its
callers. An exception there that was not under way when the writer was opened aborts the upload. That is
the protocol of context managers, and not a detail of `ExitStack`.

**Test.** `test_p2_c_an_exception_from_another_exit_in_a_stack_aborts` printed `assert 7 == 1`, for the
object's version. `test_a_stack_can_still_save` is its control. The script exits with 0.

**Attempt to break it.** Not yet made.

**Cost.** Opening and closing a writer each walk the call stack. A `close()` that the application itself
sends to another thread from a `finally` has no exception among its callers, and commits.
