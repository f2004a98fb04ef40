# Python's own thread drives each operation of the Python client

The Python client wraps the Rust one, and Python's own thread polls each operation, so no thread of
the library ever needs the interpreter's lock (the GIL). One binding thus serves blocking code and
asyncio. After a fork, the child connects again and leaves what it inherited alone.

**Status:** decided in the first version, and still in force. [Another entry](python-close.md) says
when closing a file saves it, and [a later one](filling-python-bytes-in-place.md) has the present speeds.

## The problem

The aim was the Rust client's behaviour from Python, at half its bulk speed or more, in the places
where Python code really runs: under Ctrl-C, in forked workers, and inside wrappers that know
nothing of aborting.

## Who drives the futures

The usual bridge, `pyo3-async-runtimes`, completes each Python future from a runtime thread, which
must take the GIL, and by default keeps one runtime for the life of the process. The first lets busy
Python code hold up threads that answer pings; the second does not survive a fork. We ruled it out
on those grounds and did not build it, so there is no measured comparison.

Instead each operation is a `Call`, a future that *Python's* thread polls with the GIL released. The
blocking client waits on it in slices of 50 ms and checks for signals between them. The asyncio
client polls it with a waker that writes one byte to a socket that the loop watches. Cancelling is
dropping. So there is one binding for both, no `unsafe`, and no runtime thread ever enters the
interpreter. A whole put is spawned, so that its checksums do not occupy an event loop.

`sdk/python/bench.py`: 256 MiB, seven alternating rounds, release builds, against `keelhaul serve`
on tmpfs, so that no disk hides the client. Other work kept the 32 cores at a load average of
about 330. Each cell is in MB/s, as the median and the range.

| Client | put | write by 1 MiB | get | read by 1 MiB |
|---|---|---|---|---|
| Rust | 508 (360-820) | 498 (397-519) | 350 (259-422) | 444 (396-506) |
| Python | 716 (531-823) | 486 (423-530) | 369 (258-389) | 384 (374-418) |
| asyncio | 669 (355-796) | 481 (417-566) | 335 (188-411) | 416 (367-434) |

Python's put is the same code as Rust's, so its lead is noise. An earlier run was slower all round
(Rust had 241 to 345 MB/s), and its worst ratio of medians was 0.71. An overloaded machine hides the
slower client's cost, so we also compared the client's CPU seconds for a GB (120 MiB, seven rounds):
copying a file to a writer took 1.34 (1.21-1.70) against `keelhaul cp`'s 1.66 (1.53-1.90), and a
reader 1.00 (0.96-1.33) against `keelhaul cat`'s 0.95 (0.86-1.02). The commands' figures include
starting and connecting. Reading straight into the caller's buffer would save a copy but needs
`unsafe`, and these figures do not justify it.

With 127 streams of one connection stalled and a budget of 16 MiB, the process grew by 13 MiB (all
downloads) and 19 MiB (half uploads).

## Fork

A child has the parent's sockets and locks but not its threads, and even dropping a client could
block on one of those locks. So every Rust object records the id of the process that made it. A
child never frees what it inherited. A client that it uses connects again, and an open stream raises
an exception.

The generator that makes idempotency keys is per thread and is not reseeded by a fork, so siblings
would draw the same bytes. We reseed. We expected the fork test to fail without that, and it does
not, because its children run one after the other and a key also carries its millisecond. So the
reseeding stands on argument, and no test guards it.

**Topic:** Clients and the S3 front. No thread of the library then needs the interpreter's lock.
