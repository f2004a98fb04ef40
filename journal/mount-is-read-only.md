# `mount` is read-only, because no close can tell that a file is finished

`keelhaul mount` saved a file at the close that a scan of `/proc` took for the last. We tried six other rules, and each saves half a file or
lets `close` return 0 for one that is not saved. So `mount` refuses every change, and files are written through `run`, where an exit code decides.

**Status:** in force. It replaces "Which close saves" in [the first design](mount.md).

## The problem

An independent test of the mount saved half a file from a plain shell block, 16 to 56 times in 1,000, and had `close` return before the save
beside a thread that starts programs. [The bug's entry](bugs/mount-saves-half-a-file.md) has all five ways. We wanted one rule, resting only on what the kernel says,
under which a `close` that returns 0 has saved the file, and nothing else replaces an object.

FUSE sends `FLUSH` for each close of each copy of a descriptor, with the caller's id, and the caller waits for it. It sends `RELEASE` after the last, and nobody waits.

## What others do

| | Its rule | What it gives up |
|---|---|---|
| Mountpoint for S3 (`fs/handles.rs`) | It completes the upload at a `FLUSH` by the opener's process, once bytes have been written, and otherwise later. | It does not ask how that process is ending. Later writes fail. |
| gcsfuse (`docs/semantics.md`) | Each close makes a new generation of the object. | Any prefix of a file may become the object. |
| JuiceFS (its page on the path of data) | A flush uploads the slices that were written, and records them. A file is not one object. | As on a disk, half a file is simply a file. |

None of them promises "no partial object".

## The attempt

A FUSE server of 200 lines applied each rule to six writers, 1,000 times each, on Linux 7.3. It is `bench/folders/rules.py`, in the commit before the one that removes it.
*Half* counts the runs in which a partial or empty file was saved. *Unsaved* counts those in which the writer had succeeded and its file was not yet saved. A dash is right every time.

| A file is saved | `cp` | A shell block | Beside a forking thread | Killed | Killed before it writes | Python raises inside `with` |
|---|---|---|---|---|---|---|
| At every close, as in gcsfuse | - | 1,000 half | 283 half | 1,000 half | 1,000 half | 1,000 half |
| At the opener's first close after a write, as in Mountpoint | - | 1,000 half | - | 1,000 half | 1,000 half | 1,000 half |
| The same, unless a holder has ended badly | - | 1,000 half | - | - | - | 1,000 half |
| The same, and only the opener may write | - | 1,000 half | - | - | - | 1,000 half |
| At `RELEASE`, unless a holder has ended badly | 964 unsaved | 982 unsaved | 975 unsaved | - | - | 1,000 half |
| Only at `fsync` | 1,000 unsaved | 1,000 unsaved | 1,000 unsaved | - | - | - |

## Why there is no seventh

Take a program that writes six bytes and closes its file because it is done, and one that writes the same six and closes it because an exception is unwinding. Until that
`close` has returned, they have made the same calls, and both are running. The first must be saved by then, and the second never. The exit code tells them apart, but it comes
only after the `close` has returned. Nor can such a writer be refused at its `open`, since it looks like `cp`.

A rule that waits for a sign of its own, such as `fsync` or a rename, is safe, but ordinary programs then lose their files with no error. Waiting for the exit code is `run`.

## The cost

Programs that wrote into a standing mount must be started by `run`, or use `keelhaul cp`. Small puts from four threads were twice as quick through the mount as through `run`, which saves in turn.

The mount is not marked read-only unless `--read-only` is given. The kernel would then refuse changes itself, and the mount could not log where to write instead.

## Wrong guess

That the trouble was only in finding the last close. `RELEASE` finds it exactly, and still saves the half of every writer that fails in good order.

**Topic:** Clients and the S3 front. A writer that fails closes its file just as one that is done.
