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
| An earlier command is killed, or fails | Its status, and the same wait. Only SIGPIPE does not count there, since `head` causes that in a sound pipeline. |
| The writer cannot even start | An empty pipe replaces no object that has bytes, without `--size 0`. |

An independent test of this found three mistakes, which are mended. The death of a `tail` whose pipe the encoder had only inherited failed the upload. A pipeline within a function was not followed.
And the repeat of an empty put with a key was refused after a newer write.

Two of those choices still lost data, and were reversed. A plain code of an earlier command had been passed, since a program that ignores SIGPIPE exits so before `head`. But that is
also how `dump | gzip | keelhaul cp - URL` usually fails. And another independent test found that, once inherited pipes were passed over, `save() { gzip | keelhaul cp - URL; }; encoder | save` saved half of a killed encoder's output.
Nothing shows whether a command reads the pipe that it has inherited, so its writer counts again, but is not waited for.
A test of that fix found a sound script refused, because its own `grep | wc` had matched nothing. Inside another writer, only a kill counts.

**What no reader can mend.** Take `printf half | keelhaul cp - URL`, and `sh -c 'printf half; kill -9 $$' | keelhaul cp - URL`, where the shell reaps each writer before `cp` begins.
The status is then only in the shell's memory, and `cp` has the same arguments and the same four bytes in a closed pipe. It must save both or neither.
The same holds behind `ssh`, and for another user's process. It holds for `nosuch | gzip | keelhaul cp - URL` too, whose 20 bytes are those of `true | gzip`.

**What was set aside.** To save neither, [a patch](../patches/pipe-needs-a-size.patch), which was not run, lets no pipe replace an object without `--size`. That refuses every sound overwrite from a pipe too:
the guides' own `echo bad | keelhaul cp - URL`, and any program that feeds `cp -`, which is part of the command line that outside scripts rely on. To ask only when no writer is seen would refuse the same ones, by a race.

**Cost.** One `readlink` for each process on the machine, and a head for an empty pipe. `grep`, `diff`, `timeout` and a recorder that is ended by a signal need `|| true`.
So does a program that ignores SIGPIPE before `head`, and one that rests there delays the end by 5 s. The failure of what feeds a loop fails the upload under way, unless its encoder has `</dev/null`.

**Test.** `p2_c_a_pipe_whose_writer_is_killed_is_not_saved`, `p2_c_only_the_commands_that_feed_a_pipe_are_its_writers` and `p2_c_an_empty_pipe_replaces_no_bytes_unless_its_size_is_given`. The expected failure that stays has a writer that dies at once.

**Topic:** In the clients and commands.
