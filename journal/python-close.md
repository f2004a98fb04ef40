# A Python writer saves only on a positive sign

`commit()`, or the clean end of the writer's own `with` block, saves an upload. `close()` never does:
inside that block it ends the writing, and anywhere else it aborts and raises. fsspec's files still
save on `close()`, since their libraries give no other sign, and keep the checks that refuse one.

**Status:** in force. It replaces [a `close()` that looked for an exception](replaced/python-close-looks-for-an-exception.md).

## The problem

`close()` saved unless it found an exception. Each of five bugs showed another place where one could
hide, and [the last](bugs/python-saves-after-an-exception-it-cannot-see.md) left no trace at all.

## The options

| Option | Verdict |
|---|---|
| `close()` always raises | It breaks `with writer, TextIOWrapper(writer)`, which has a positive sign at its end. |
| **In the writer's block, `close()` leaves the saving to the block** | Chosen. A wrapper that hides an exception raises it again before the block ends. |
| The same rule for fsspec's files | `OpenFile.__exit__` drops its exception and calls `close()`. So do pandas, pyarrow and DuckDB. Nothing would save. |
| Let only known libraries close them | Native callers look like the program's own, and xarray, Pillow and the rest would be refused. |
| **fsspec's files save on `close()`, unless a check refuses** | Chosen. |

## The checks that stay

They can only refuse. Each was taken out in turn, and each time a test found a good object replaced by a part.

| Check | It reads | The only guard of |
|---|---|---|
| An exception is being handled | `sys.exception()` | `finally: file.close()` |
| One was given to an `__exit__` | Callers' arguments | An `ExitStack` in which another exit has raised |
| A `with` block is ending by an exception | One opcode | An earlier exception that the block raises again |
| A finalizer is running | Callers' names | `atexit`, `__del__`, and so `zip://` |
| The close is from another job | A context variable | A failing job that has a pool close its file |
| A wrapper has set an exception aside | The heap, rarely | A wrapper in Python that fails in the last flush |
| A signal's handler is running | The heap, rarely | A handler that closes the job's file |

The writer's own block heeds all but the fifth, because `ExitStack.close()` ends a block as if it had gone well, from
a `finally` or a handler too.

The hope was to be rid of the heap altogether. A handler can be told by its arguments or by `signal.getsignal`, but
not one that drops the first and replaces itself, and both are usual. An intermediate wrapper cannot be
refused, since one that delegates its `close` has no frame. So the code is no shorter than it was.

## DuckDB

DuckDB 2.0 opens a file on one of its threads or its caller's, and closes it on any other. Most such closes were refused.
One is now accepted if the opener had no Python caller, or if the closer has none and the opener is still
within the call that opened the file. A trace of every attribute that DuckDB touches was the same for a `COPY` that
failed and one that did not, up to and including the `close`; only an `rm` follows. So a failed `COPY` to a new name saves its part
until that `rm`. It did so before whenever one thread made both calls, which was most failures in the trace. To replace an object it writes
`tmp_NAME` and moves that.

## No patched classes

`FSMap.__new__` and four methods of `CachingFileSystem` were replaced for the whole process. Caches and codecs now come from fsspec's registries.
A cache that is built from its class, or before our module is imported, hides errors in `exists` with a bare `except`, and nothing
beneath it can refuse. `fsspec.get_mapper` has no hook. To refuse it would have stopped zarr and xarray on every fsspec before 2027.1, so the one mapping
that is being made is given our class when it asks us to strip its root. A mapping on `dir://` never asks, and its keys that look like patterns are refused.

**Topic:** In the clients and commands.
