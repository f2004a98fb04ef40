# A mount gives each version its own inode, and asks /proc which close saves

`keelhaul run` saves a job's files only if it succeeds. `keelhaul mount` saves each at its last close, which it recognises by looking at the
descriptors in `/proc`. Each version of an object has its own inode, so the kernel's cache never mixes two. We built it for its promises, and it is also
the fastest of the four mounts that we timed, except at small puts.

**Status:** in force for reading and for `run`. [`mount` is now read-only](mount-is-read-only.md), and no close saves. [The design](../docs/design/mount.md) says how it works now.

## The problem

ffmpeg cannot write an ordinary MP4 to a URL, and Shaka Packager cannot read one. Of seven checks through a mount, rclone 1.60 failed four
and s3fs 1.90 two: under both, a killed ffmpeg destroyed the old film, and an open file mixed two versions. A throwaway mount of 390 lines in Go
passed all seven, but saved at the first close of a file that had bytes, and made a new inode for every lookup. This one passes all seven.

## Which close saves

FUSE sends `FLUSH` for every close of every copy of a descriptor, and `RELEASE` after the last, when no program waits for it.

| Option | Why not |
|---|---|
| The first `FLUSH` with bytes, as the throwaway does | `{ a; b; } > f` saves after `a`, and so does a writer that starts any child. |
| `RELEASE` | It is exact, but `close` can return no error, and another machine may read the old file afterwards. |
| Only the opener's `FLUSH` | A shell's `dup2` and `close` come before the first byte, and an opener may leave its child to finish. |
| Walk the opener's children | An orphan is nobody's child. |
| **Look at the writers, and at every process that has begun since the open** | Chosen. The kernel's last id bounds the search, so with no fork it is one folder of `/proc`. |

Only the last was built. It cannot see a descriptor that was sent over a socket to an older process, or a shared mapping. So under `mount` such a
mapping is refused. Nor can any mount tell that a writer which closes its file properly is about to fail, as Python does after an exception. That is what `run` is for.

## Replacing a file that has readers

`O_TRUNC` makes the kernel empty the inode, whoever has it open. A new inode for each lookup avoids that, but then eight workers on one master
share no pages, and `stat` and `fstat` disagree, at which `cp` gives up. So we answer `ESTALE`, and give a new inode to that thread's second lookup.
The shared pages are the likely reason why 20 stills fetch 25 MB, and not the throwaway's 67; we did not time the two apart.

## The first figures

[The current ones](../docs/benchmarks/folders.md) are in the documents.

A 1 GB ProRes master, a cluster with seven storage nodes in memory, and six cores for all. This build had its assertions on, and other cores were busy,
so trust only the ratios. Each is the median of three alternating runs, with the worst. rclone and s3fs went through a local front.

| Seconds | rclone | s3fs | The throwaway | `mount` |
|---|---|---|---|---|
| Read it whole | 3.73 (3.77) | 3.06 (3.07) | 2.07 (2.14) | 1.16 (1.21) |
| Eight workers seek | 1.16 (1.31) | 1.25 (1.26) | 0.68 (0.70) | 0.63 (0.69) |
| 20 stills | 4.00 (6.26) | 6.76 (7.78) | 3.92 (4.28) | 3.12 (3.88) |
| MB fetched for those | 838 | 1,942 | 67 | 25 |
| Write a MOV of 250 MB | 3.65 (4.00) | 1.79 (1.93) | 0.95 (0.96) | 0.78 (0.79) |
| 500 small gets in turn | 3.18 (3.55) | 4.61 (5.48) | 2.41 (3.30) | 1.79 (1.90) |
| 500 small puts in turn | 1.31 (1.54) | 11.1 (13.8) | 3.78 (4.52) | 4.07 (4.67) |

**Small puts miss their target,** which was twice rclone's speed. rclone's `close` returns before the save, and it sends several at once. Ours waits for a
commit, so it cannot beat `keelhaul cp -j1`, which took 1.88 s. File by file in turn with the throwaway, ours took 6.5 ms and it 6.6: 2.3 to look the name up, 0.2 to write,
and 4.1 to save. The lookup is a head and a list, at once. Remembering that a folder has no subfolders would save the list, but an open could then miss the latest write.

With 1,000 files stalled after 2 MiB each and `--memory 64MiB`, the heap was 40 MiB, and 67 just after a fast read beside them. Small reads had a p99 of 6 to 8 ms, and 7
with none stalled. All 1,000 were readable 45 s after their object was replaced, with a `grace` of 8 s.

## Where a small put's time goes

We traced 500 puts of 8 KB in turn, on busy cores. Of 5.0 to 5.9 ms each, the open took 1.9 to 2.2, the write 0.2, and the close 3.0 to 3.5. `keelhaul cp -j1` took
3.0 to 3.9 in the same minutes. So the close is the cluster's own put, and the open is the lookup that the kernel makes before it creates a file. `run` pays the same two: the lookups during the job, and the puts after it.
rclone's figure is not only that of its cache: it is timed until the cluster has every file, and its writer ends 0.1 to 0.3 s before that. It is quick because it asks nothing at an open, and saves four files at once.
To be twice as quick, a whole file would have to take less than half of one put.

| Change | Its own gain |
|---|---|
| A call's requests are sent from the thread that took it from the kernel | 18 wake-ups a put became 14. The time did not change: 3.91 s, and 3.92. |
| A close passes over the new threads of older processes, and reads each file of `/proc` in two calls | None that we could see on a calm machine. Beside a process with 500 descriptors that starts a thread every 2 ms, the mount's CPU for a put fell from 20-30 ms to 1.8-2.4. |

| Not built | Why not |
|---|---|
| Return from `close` before the save | It is the promise. |
| Remember for a second that a name is absent, or that a folder has no subfolders | An open could miss the latest write. |
| Read the caller's flags from `/proc/ID/syscall`, and look nothing up for `O_TRUNC` | It cannot tell the last name of a path from the others, needs the right to trace, and would let a file hide a folder. The put alone is still too slow. |
| Under `run`, save several files at once | A playlist could appear before its segments. |
| Under `run`, stage each small file as a part while the job works | The completions would still go in turn, and the catalog would have three commits for each file. |

An ordered batch of commits would mend `run`, but it is a new operation, and one that spans shards.

## Wrong guesses

- **`PF_SIGNALED` shows a killed process.** Every other thread of a program that exits with 0 has it too, so a sound writer with several threads lost its file.
  Only the exit code counts.
- **Under `run`, the job's exit code is enough.** A tester ran two encoders with `&` and `wait`, and killed one. The job exited with 0, and half a film was saved.
  Now a writer that a signal ends spoils its file there too.
- **A killed writer's close comes before its parent's.** Under `timeout -s KILL`, the shell closed the file while the writer's own close was on its way, and saved half of it
  in 3 tries of 40. The last close now asks after every writer that has not been heard from.
- **A writer that means to replace a file says so at `open`.** `sort -o` opens it, reads it by its name, and empties it only then.
- **To abandon an upload, abort it if it has begun.** A writer that died while the upload was being created left it open. One task now owns each upload from before its start.
- **Half of `--memory` for reading ahead, and half for the client.** That left nothing for the allocator, and the heap reached 75 MiB of 64. The figures
  above had a quarter and a half. The client now has three eighths, and the heap then reached 59.
- **With those shares, the heap stays within `--memory`.** With 1,000 different objects open and a fast reader beside them, it reached 71 MiB of 64. The allocator keeps what each
  thread has freed for a second. Reading ahead now takes its buffers from one pool, and the same scene reached 35. The time to read a master did not change: 1.25 s, and 1.26.
- **FUSE's `auto_unmount` cleans up after a kill.** Without root it needs fusermount 3.15, and Debian 12 has 3.14. A shell on a pipe does it, and kills the job too.

## The simulator

The mount is not an operation of [the model](../docs/testing/simulator.md#the-model), whose calls are sent again with their key until they are answered. A `close` has no key.
`--with-folders` has two mounts, jobs and a notifier share three names under the usual faults, until a call's outcome is unknown. It notices a rewritten part that is not sent again.
