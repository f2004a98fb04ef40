# Simulating a whole cluster

The simulator runs the servers' own threads, locks and tokio runtimes unchanged, as coroutines on one real thread, by replacing a few functions of the C library in
its own program. Only sockets and disks have seams in the product. We chose this over turmoil and madsim because a storage node and a catalog member do their
most delicate work on threads that block, and those libraries would have had us simulate something else in their place.

## The problem

A seed of the fault suite fixes the faults and not the timing, so a failure might take several runs to come again, and more than one real bug was blamed on a busy
machine. The suite also manages about twelve faults a minute. [The shard's simulator](shard-simulator.md) had neither weakness, but covered one state machine.

## The options

| | What the product must change | What is then not simulated |
|---|---|---|
| turmoil, or one paused tokio runtime | Every thread becomes a step that a task can call: three in a store, the segment preparers, recovery, the log's writer, the runtimes for links. Each `spawn_blocking` becomes a seam | A step cannot block, so a process never dies in the middle of one, and a slow disk holds no lock. A fence that waits on a condition variable for the seals under way would have to be rewritten |
| madsim | The same, and tokio is replaced throughout the dependency tree | The same, and the real tokio |
| Real threads that pass a baton | Sockets and disks | Nothing more. But a bare hand-over between two threads on one core took 1.9 us |
| **Coroutines with borrowed thread-local storage** | Sockets and disks | Nothing more. A step took 0.75 us, with tokio's own work in it |

The first two were judged by reading the code that they would have had to run, and were not built. The figure for the baton is from two threads and a channel, and
the last from a trial of the real kernel with timers, blocking tasks and a contended lock. Both were taken on a machine that was half loaded.

All that Rust's threads, locks, clocks and random numbers need of Linux passes through nine functions, and the linker prefers a program's own definitions to the C library's.
`futex` is the heart of it: a thread that waits on one is suspended, and the seed decides how long after its waking it runs. Killing a process is never running its
threads again, so no destructor runs, just as with SIGKILL. The price is about 300 lines with `unsafe` in them, for Linux on two architectures, of which only x86-64 has been run. None of it is in the
shipped program.

Sockets could have been replaced in the same way, with `epoll` and a dozen more calls. An enum in `crates/env` is safe Rust, and costs one branch beside each system
call. It is chosen at run time, since Cargo would have unified a feature into the program that the other tests run. RocksDB waits on the C library's own condition
variables, which cannot be reached from outside it, so a catalog member got the `Engine` trait, and the simulator keeps its log and store in memory.

The load is the simulator's own, and not `keelhaul bench`. That writes its history from inside the process, so a client that died would take its last calls with it.
The format is the same, and the same checker judges it.

## What made two runs differ

- **`parking_lot`.** It hands a lock over fairly now and then, at times drawn from a generator that belongs to the lock's address. Two runs of one seed parted after
  16 simulated seconds, and did not with address randomisation off. Turning that off would have hidden it only until printing the trace moved the heap. The times start
  from a reading of the clock, so the kernel shows it a clock that is decades ahead, and the hand-over never comes.
- **ECDSA** signatures vary in length, and TLS draws on the processor's randomness. We foresaw this one, and use Ed25519.
- **The limit on open files** sizes two tables, so the simulator sets its own.

Each report has a hash of the time and the thread of every step, so the test of determinism compares more than the trace shows.
