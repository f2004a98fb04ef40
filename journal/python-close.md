# A Python writer saves only on a positive sign

`commit()`, or the clean end of the writer's own `with` block, saves an upload. `close()` never does:
inside that block it ends the writing, and anywhere else it aborts and raises. fsspec's files still
save on `close()`, since their libraries give no other sign, but [only on the job's own](bugs/fsspec-saves-on-a-wrappers-close.md), and keep the checks that refuse one.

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
| A signal's handler is running | The heap, rarely | A handler that closes the job's file |

The writer's own block heeds all but the fifth, because `ExitStack.close()` ends a block as if it had gone well, from
a `finally` or a handler too.

The hope was to be rid of the heap altogether. A handler can be told by its arguments or by `signal.getsignal`, but
not one that drops the first and replaces itself, and both are usual. An intermediate wrapper cannot be
refused, since one that delegates its `close` has no frame. So the code is no shorter than it was.

## DuckDB

DuckDB 2.0 opens a file on one of its threads or its caller's, and closes it on any other. A trace of every attribute that it touches was the same for a `COPY` that
failed and one that did not, up to and including the `close`. After a failure come `isfile` and `rm`. After a success nothing comes, unless it replaces an object: then it has
written `tmp_NAME`, and moves that.

| Option | Verdict |
|---|---|
| Refuse a close from another thread, as for any job | Most good queries failed, and with one thread a failed one saved its part. |
| Accept its closes | Tried. A failed `COPY` saved its part until the `rm`: a feed's readers saw it, and a crash would have kept it. |
| Accept only the closes of its own threads | In the trace, a failure was always closed by the caller's thread, but so were some successes. Good queries would fail at random. |
| Save when the query returns, which a trace function could tell | Not tried. It would displace debuggers, and a hook that never fired would drop a file in silence. |
| **Refuse a file that one native call both opens and closes, unless it is in a transaction** | Chosen. The transaction's end is a positive sign, and so is the move. The `rm` discards the file, so a job may catch the error within the block. |

The cost is that a bare `COPY ... TO 'kh://...'` always fails, with a message that names the transaction.

## No patched classes

`FSMap.__new__` and four methods of `CachingFileSystem` were replaced for the whole process. Caches, `dir://` and codecs now come from fsspec's registries.

That alone left three layers that took an outage for an absence: a cache that is built from its class, one that is built before our module is imported, and any
mapping before fsspec 2027.1. They hide errors with a bare `except`, so nothing beneath them can refuse a call. To refuse to be built on would have stopped zarr and xarray.
But each reads the `protocol` of its base while it is being built, so that one instance is then given our class. Layers on other file systems are left as they are.

**Topic:** In the clients and commands.
