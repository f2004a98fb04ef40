# A whole cluster is simulated by replacing the C library beneath it

The simulator runs the servers' own threads, locks and tokio runtimes unchanged, as coroutines on one real thread, by replacing a few functions of the C library in
its own program. Only sockets and disks have seams in the product. We chose this over turmoil and madsim because a storage node and a catalog member do their
most delicate work on threads that block, and those libraries would have had us simulate something else in their place.

**Status:** decided in the second version, and still in force. A *seam* is a place in the product
where the simulator can put its own implementation, a *history* is one simulated run, and a *mutant*
is a copy of the source with one safeguard taken out.

## The problem

A seed of the fault suite fixes the faults and not the timing, so a failure might take several runs to come again, and more than one real bug was blamed on a busy
machine. The suite also manages about twelve faults a minute. [The shard's simulator](shard-simulator.md) had neither weakness, but covered one state machine.

## The options

| Option | What the product must change | What is then not simulated |
|---|---|---|
| turmoil, or one paused tokio runtime | Every thread becomes a step that a task can call: three in a store, the segment preparers, recovery, the log's writer, the runtimes for links. Each `spawn_blocking` becomes a seam | A step cannot block, so a process never dies in the middle of one, and a slow disk holds no lock. A fence that waits on a condition variable for the seals under way would have to be rewritten |
| madsim | The same, and tokio is replaced throughout the dependency tree | The same, and the real tokio |
| Real threads, of which only one runs at a time | Sockets and disks | Nothing more. But a bare hand-over between two threads on one core took 1.9 us |
| **Coroutines with borrowed thread-local storage** | Sockets and disks | Nothing more. A step took 0.75 us, with tokio's own work in it |

The first two were judged by reading the code that they would have had to run, and were not built. The figure for real threads is from two threads and a channel, and
the last from a trial of the real kernel with timers, blocking tasks and a contended lock. Both were taken on a machine that was half loaded.

All that Rust's threads, locks, clocks and random numbers need of Linux passes through nine functions, and the linker prefers a program's own definitions to the C library's.
`futex` is the heart of it: a thread that waits on one is suspended, and the seed decides how long after its waking it runs. Killing a process is never running its
threads again, so no destructor runs, just as with SIGKILL. The price is about 430 lines with `unsafe` in them, for Linux on two architectures, of which only x86-64 has been run. None of it is in the
shipped program.

Sockets could have been replaced in the same way, with `epoll` and a dozen more calls. An enum in `crates/env` is safe Rust, and costs one branch beside each system
call. It is chosen at run time, since Cargo would have unified a feature into the program that the other tests run. RocksDB waits on the C library's own condition
variables, which cannot be reached from outside it, so a catalog member got the `Engine` trait, and the simulator keeps its log and store in memory.

The load is the simulator's own, and not `keelhaul bench`. That writes its history from inside the process, so a client that died would take its last calls with it.
The format is the same, and the same checker judges it.

## What the seams cost

Nothing that we can measure in time or CPU. We compared `0965c18`, which has no seams, with `ef92b05`, which also has the feed and a round of refactoring. One commit between them, `d859e58`,
[changed the scheduling on purpose](tasks-run-where-woken.md#one-task-begins-a-slice), so the middle column is `ef92b05` without it, and is the one to judge the seams by.

The three builds ran in turn, three times each, on an otherwise idle VM of 32 cores (AMD EPYC), with the load average below 19. Each run was `python3 -m bench.compare measure`, cut to between 5 and 15 s.
A cell lists every run. No call failed, and no answer was wrong.

| Workload | Figure | No seams | Seams | Seams and `d859e58` |
|---|---|---|---|---|
| `small-get` | operations a second | 54,412, 57,145, 61,377 | 55,720, 57,161, 60,902 | 61,575, 67,372, 62,232 |
| | CPU, us an operation | 149, 144, 131 | 146, 142, 134 | 144, 129, 139 |
| | p99, ms | 4.2, 3.9, 3.8 | 4.1, 3.8, 3.7 | 3.7, 3.7, 4.1 |
| `small-put` | operations a second | 15,762, 16,638, 17,147 | 16,698, 17,579, 17,750 | 15,947, 17,885, 16,990 |
| | CPU, us an operation | 542, 530, 504 | 525, 512, 500 | **599, 524, 563** |
| | p99, ms | 12.4, 12.2, 11.7 | 11.8, 11.3, 12.0 | 12.0, 11.3, 11.7 |
| | a plain sync's p99, ms | 2.3, 2.2, 2.4 | 2.4, 2.1, 2.7 | 2.4, 2.3, 2.6 |
| `bulk-get` | MB/s | 3,591, 3,653, 3,508 | 3,576, 3,798, 3,522 | 3,538, 3,739, 3,578 |
| | CPU, s/GB | 3.56, 3.48, 3.58 | 3.54, 3.37, 3.56 | 3.61, 3.43, 3.56 |
| `bulk-put` | MB/s | 1,158, 1,195, 1,214 | 1,550, 1,227, 1,241 | 1,278, 1,021, 1,233 |
| | CPU, s/GB | 5.47, 5.76, 5.86 | 6.24, 5.49, 5.67 | 6.03, 5.39, 5.87 |
| | a plain sync's p99, ms | 68, 70, 67 | 20, 58, 56 | 54, 121, 63 |
| `farm-mix`, at 380 MB/s | CPU, s/GB | 9.35, 9.49, 8.93 | 8.40, 7.67, 8.75 | 9.24, 7.87, 8.62 |
| | get p99, ms | 5.0, 5.0, 4.7 | 4.4, 4.4, 4.6 | 4.2, 3.8, 4.0 |
| | put p99, ms | 9.3, 9.5, 9.2 | 8.3, 8.0, 8.6 | 9.2, 7.6, 8.3 |
| | a plain sync's p99, ms | 2.2, 2.2, 2.2 | 1.9, 1.8, 2.0 | 2.3, 1.7, 2.1 |
| | the gateway's peak, MiB | 94, 101, 96 | **107, 109, 108** | **99, 109, 109** |

Two medians are clearly worse than every run without seams. A put at full load costs 6% more CPU. That comes with `d859e58`, which also shortens the farm's get p99, so it stays.
And the gateway's peak in `farm-mix` is about 12 MiB higher, of a budget of 1 GiB. We have not found which change added that.

## What made two runs differ

- **`parking_lot`.** It hands a lock over fairly now and then, at times drawn from a generator that belongs to the lock's address. Two runs of one seed parted after
  16 simulated seconds, and did not with address randomisation off. Turning that off would have hidden it only until printing the trace moved the heap. The times start
  from a reading of the clock, so the kernel shows it a clock that is decades ahead, and the hand-over never comes.
- **ECDSA** signatures vary in length, and TLS draws on the processor's randomness. We foresaw this one, and use Ed25519.
- **The limit on open files** sizes two tables, so the simulator sets its own.

Each report has a hash of the time and the thread of every step, so the test of determinism compares more than the trace shows.

## What it found

Each has a mutant in `testing/sim/mutants.toml`. The seeds are those of the day, and have had other histories since.

| Seeds | Check | Bug | Fix |
|---|---|---|---|
| 1393 | `Recovery` | A storage node whose syncs failed while it started took the error for a bad sector. It left every such segment out of its index until its next start, and the report said to replace its disk, which was sound. With one other disk lost, an object could not be read, and following that advice would have destroyed it | The start fails instead |
| 19, 50, 88 | `Recovery` | A client dates its keys by the time in its connection's welcome. One that had met a gateway's wrong clock had its writes refused for as long as the connection lasted, long after the clock was put right. A test of ours had avoided this by making a new client for each put | The gateway notices that its clock was set, and sends GOAWAY. That serves all three client libraries, which a fix in one would not |
| 1115 | `Recovery` | A lone copy of garbage, damaged where it names its owner, could be neither repaired nor collected, and kept the cluster unhealthy for ever | [The sweep removes it](true-health-report.md#garbage-with-no-name). Our first fix was itself a bug |
| 50, 115 | `Recovery` | A node whose disk had failed for `dead_after` got no groups until it was restarted. A drain that needed it waited for ever, and the report gave no reason | The report has a warning, which the simulated operator acts on |

Two failures were the simulator's own. Its log did not keep its engine open, as the real one does. And it kept the stacks of killed threads, and ran out of mappings.

**We wrongly took others for its own too,** and made allowances that a second reader then examined. Each hid a real fault.

| Allowance | What it hid | Now |
|---|---|---|
| A report could call chunks lost after a disk was destroyed. That turned the check off for 1,576 of 2,787 reports | [Unreachable chunks were called lost](true-health-report.md#lost-or-only-unreachable) | Never allowed before a disaster |
| The operator replaced a disk with bad sectors before any wait for health | Garbage with no name blocked a move for ever, with no warning | The cluster must settle with the disk in place |
| No condition named a version that nobody had seen | The checker rejected such a history, though a write in doubt may have made that version | A condition that held now names the version, and the load guesses some |

The operator's restarts followed the report's advice, but came after 6 s: 28 in 100 histories, of which 2 needed one. They now come after a minute. The new ending with damaged garbage showed that a damaged record's blocks are freed only at the next start. That was deliberate, and is now in the runbook.

For a time it also never set a keeper's clock ahead while `retry_window` was short. That too hid a real fault, which is [now fixed](skipping-dates.md).

## What it catches

The ten defects that had been planted by then were all caught, each within the first 30 seeds. Three were not at first. `no-fence` lost chunks of names that were soon overwritten, so now some objects
stay until the end. `no-spare-piece` needs a disk to be lost during the faults, and not just after a healthy report. `any-position` needs two long outages, one after the other.
We had guessed that random faults would come upon these. They did not in the runs that we gave them, and rounds with an outage were added for the purpose.

Of [the bugs that three audits missed](testing-beyond-faults.md), these are caught when they are put back:

| Bug | Mutant | Check | First seed |
|---|---|---|--:|
| 1 | `domains-ignored` | `Health`, by reading from one rack alone | 35 |
| 2 | `losses-unreported` | `Health` | 4 |
| 2, the full root shard | `no-leader-in-full-shard`, `full-shard-unreported` | `Garbage`, `Health` | 5, 5 |
| 3 | `wall-clock-retention` | `Feed`, whose records age by the same clock | 2 |
| 4 | `self-copy-unconditional` | `Script` | 1 |
| 5 | `plus-is-no-space` | `Script` | 1 |
| 6, the upload | `upload-outlives-bucket` | `Script` | 0 |
| 6, the download | None: it is in the command line. With its sync taken out, `p1_a_files_that_a_command_has_reported_survive_a_power_cut` fails | | |
| 7 | `requests-uncharged` was caught by `Budget` at seed 14. [Only an ordinary test catches it now](runs/two-surviving-mutants.md) | | |
| 8 | `unread-lists-hold-memory` | `Isolation` | 132 |
| 9 | `strangers-never-evicted` | `Isolation` | 18 |
| 10 | `no-reserved-slots` | `Isolation` | 127 |
| 11 | `proof-for-each-note` | `Garbage`, by the bytes that the keepers read | 5 |
| 12, the ETag | `etag-unescaped` | `Script` | 0 |
| 12, the table | `bad-sector-stops-start` | `StaysUp` | 3 |
| 12, the full disk of `serve` | `full-disk-is-final`, which also fails `p1_e_a_single_server_writes_again_after_its_whole_disk_was_full` | `Recovery` | 1 |

A mutant takes out the safeguard that mended its bug, and is not the old code. The harm of 11 was time on a CPU, which takes none here, so the check counts bytes instead. In the one history that we looked at, collecting a
thousand replaced parts read 0.8 MB of the catalog, and 30 MB are allowed.

The mutants of the simulator's own findings are caught too:

| Mutant | Check | First seed |
|---|---|--:|
| `failed-sync-hides-segments` (1393) | `Health` | 1 |
| `nameless-garbage-stays` (1115) | `Garbage` | 13 |
| `broken-node-unreported` ([since replaced](bugs/recovered-disk-is-not-used-for-repair.md)) | `Recovery` | 1 |
| `stale-welcome` | `Recovery` | 163 |
| `unreachable-is-lost` | `NoLoss` | 28 |
| `garbage-is-short` | `Health` | 104 |
| `lone-damage-excused` | `Health` | 108 |

The first two had needed about a thousand seeds, until some syncs were made to fail in the middle of a start, and one ending to damage garbage. `lone-damage-excused` passed 300 seeds until some
disasters waited for a slow audit to make its pass. `domains-ignored` had once been caught by `Recovery`, and now passed 300 seeds: nothing checked directly where the copies were.
In the latest runs, all 38 mutants of the cluster and all 35 of the shard were caught. Those runs were spread over several commits, so the seeds show only how rare each is.

## The long run

After those fixes, 2,200 histories had 1,073,158 faults, 1,632 changes of the roster and 1,398,298 calls, in 43 simulated hours. Most faults are brief: 282,353 lasted 100 ms or more, 22,085 a second
or more, and 5,632 destroyed or damaged a disk. It took a quarter of an hour on about twenty cores. Forty seeds, each run twice with every line traced, gave the same bytes.

**One history of that run failed.** In seed 11000 the audit called three chunks lost, though no disk had been destroyed. With that check taken
out, the alarm passed and the history kept every other promise, so no data was lost. The records of a completed multipart upload's parts
stay until the keeper clears them. If the object is replaced and collected first, the audit finds records that name chunks which are gone. It now passes over the parts of an upload that has ended,
and a test of the catalog sets up that sequence. The source had changed by then, so the seed no longer gave the same history, and we have not shown that this was its cause.

With that mended, at commit `61293d4`, `make sim SEEDS=2300 SEED=10000` had **1,126,676 faults and no violation**, in 45 simulated hours and nine minutes on 28 threads.
Of those faults, 293,612 lasted 100 ms or more, and 23,513 a second or more.

That run had the allowances above. Without them, and with the S3 front and the new endings, seeds 21000 to 21329 had **175,731 faults and no violation**, in 7.8 simulated hours.
In the 150 seeds before those, one failure was the simulator's own: an ending had damaged the only copy of an unfinished upload, which the report rightly called lost.

The million was then run again without those allowances, at commit `3e6508a`.
`make sim SEEDS=2000 SEED=30000` had **1,007,943 faults and no violation**, in 47.7 simulated hours.
It took 13 minutes on 28 threads, beside other work.

After [the bugs of the review](INDEX.md#bugs) had begun to be mended, and with objects [read back by name](bugs/simulator-misses-lost-records.md), 1,000 new seeds had
**519,644 faults and no violation**. They were spread over three commits. Only the last 300 ran with the keeper's fixes for sick disks, and without the operator who restarts a node.

| Commit | First seed | Histories of a cluster | Histories of a shard |
|---|---|---|---|
| `586d0c2` | 73000000 | 350 | 6,000 |
| `fd754c5` | 74000000 | 350 | 6,000 |
| `2088ebb` | 75000000 | 300 | 4,000 |

**Topic:** Testing and measuring. The servers' own threads then run unchanged.
