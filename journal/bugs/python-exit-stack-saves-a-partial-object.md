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

**Attempt to break it.** Stacks that were nested or popped, and that closed the writer by a callback
or a generator, all aborted, with and without a codec. A `close` by `asyncio.to_thread`, and a block
that raised again the exception being handled, both saved half. Their mending made a task's own
exception abort a sound upload on another thread. That was mended too, and all these cases were
tried again; [some others are open](python-saves-after-an-exception-it-cannot-see.md).

**Since then.** Two more ways were found, and `_unwinding.py` now sees both: a block that raises again
the exception that was being handled when its writer was opened, and a `close` that a failing task sends
through `asyncio.to_thread`. Their tests, `test_p2_c_an_earlier_exception_that_is_raised_again_aborts`
and `test_p2_c_a_close_that_a_failing_task_sends_to_a_thread_aborts`, each found the old object
replaced.

At first that also aborted a writer which the thread itself had opened, so now only the task that opened
a writer counts. `test_a_tasks_exception_does_not_abort_a_writer_that_its_thread_has_opened` printed `KeyError`.

**Cost.** Opening and closing a writer each walk the call stack. The search of a waiting task has since given way to
[refusing a `close()` from any other job](python-close-from-another-job.md).

**Topic:** In the clients and commands.
