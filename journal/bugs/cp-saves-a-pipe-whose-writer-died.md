# `cp -` saved a pipe whose writer had died

**Status:** mended for a writer that `cp` can see. The rest is a limit.

**Found by** an independent test of the stated limits.

**How it showed.** The encoder of `encoder | keelhaul cp - URL` was killed, and half a film replaced the whole.

**Cause.** A pipe's end of file is the same after a death as after a success.

**Fix.** As it begins, `cp` finds in `/proc` the processes whose output is its pipe, and takes a pidfd of each. At the end of file it asks how they have ended.
A signal, or a code over 128, fails the upload. Lower codes do not, since `make 2>&1 | keelhaul cp -` and `timeout 60 recorder | ...` give whole outputs.

**What no reader can mend.** A writer that has died and been reaped before `cp` began leaves only bytes in a closed pipe, just as `echo half` does.
So does one behind `ssh`, or behind a filter that exits with 0. The two runs then give `cp` the same inputs, and it must save both or neither.

**What was set aside.** To save neither is to refuse every `echo ... | keelhaul cp -` without a flag. Scripts would add the flag, and be as exposed as before. `--exec` and `--size` are safe.

**Cost.** One `readlink` for each process on the machine. A recorder that is ended with a signal on purpose needs `|| true`.

**Test.** `p2_c_a_pipe_whose_writer_is_killed_is_not_saved`. The expected failure that stays has a writer that dies at once.

**Topic:** In the clients and commands.
