# `cp -` saved a pipe whose writer had died

**Status:** mended for a writer that `cp` can see, and for one that has written nothing. No reader of a pipe can mend the rest.

**Found by** an independent test of the stated limits.

**How it showed.** The encoder of `encoder | keelhaul cp - URL` was killed, and half a film replaced the whole.

**Cause.** A pipe's end of file is the same after a death as after a success.

**Fix.** As it begins, `cp` finds in `/proc` the processes of its pipeline, and takes a pidfd of each. At the end of file it asks how they have ended.

| The failure | What shows it |
|---|---|
| The last writer is killed, or exits with any code but 0 | Its status. The first fix passed codes up to 128, for `grep` and `make`, but 1 is also how most encoders fail. |
| It closes its output first, and then fails | `cp` waits up to 5 s for its exit. No longer, since it may be waiting for `cp`. |
| An earlier command is killed | Its status. SIGPIPE and plain codes do not count there, since `head` causes both in a sound pipeline. |
| The writer cannot even start | An empty pipe replaces no object that has bytes, without `--size 0`. |

An independent test of this found three mistakes, which are mended. The death of a `tail` whose pipe the encoder had only inherited failed the upload. A pipeline within a function was not followed.
And the repeat of an empty put with a key was refused after a newer write.

**What no reader can mend.** Take `printf half | keelhaul cp - URL`, and `sh -c 'printf half; kill -9 $$' | keelhaul cp - URL`, where the shell reaps each writer before `cp` begins.
The status is then only in the shell's memory, and `cp` has the same arguments and the same four bytes in a closed pipe. It must save both or neither.
The same holds behind `ssh`, and for another user's process.

**What was set aside.** To save neither, [a patch](../patches/pipe-needs-a-size.patch), which was not run, lets no pipe replace an object without `--size`. That refuses every sound overwrite from a pipe too:
the guides' own `echo bad | keelhaul cp - URL`, and any program that feeds `cp -`, which is part of the command line that outside scripts rely on. To ask only when no writer is seen would refuse the same ones, by a race.

**Cost.** One `readlink` for each process on the machine, and a head for an empty pipe. `grep`, `diff`, `timeout` and a recorder that is ended by a signal need `|| true`.

**Test.** `p2_c_a_pipe_whose_writer_is_killed_is_not_saved` and `p2_c_an_empty_pipe_replaces_no_bytes_unless_its_size_is_given`. The expected failure that stays has a writer that dies at once.

**Topic:** In the clients and commands.
