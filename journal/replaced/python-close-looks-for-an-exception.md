# Closing a Python writer saves nothing if an exception is in flight

A writer's `close()` commits its object, unless an exception has been raised since the writer was
opened and is still being handled. Then it aborts the upload, and raises that same exception. So
code that fails half-way does not save half an object, even through a wrapper that knows nothing of
aborting.

**Status:** decided in the first version, and [replaced](../python-close.md). Since then, a `close()` [from another thread or
task](../bugs/python-close-from-another-job.md) is refused.

## The problem

A Python file is expected to save on `close()`. But `TextIOWrapper`, `GzipFile`, `fsspec.open` and
every `finally` close a file whether or not the block raised, and `io` closes one that is garbage.
Each would save half an object as if it were whole, against the second of [the
guarantees](../../docs/spec/guarantees.md).

## The options

| Option | Verdict |
|---|---|
| Only `commit()` saves | Safe, but then no library that is handed the file can use it. |
| Only our own `__exit__` aborts | The usual choice. But a wrapper's `close()` comes first, and commits. |
| **`close()` looks for an exception in flight** | In a `with` or a `finally`, the caller sees the exception that it would have seen anyway. In an `except` block that meant to save, the exception shows the mistake, and `commit()` saves. |

**Topic:** Clients and the S3 front. Wrappers close a file whether or not their caller failed.
