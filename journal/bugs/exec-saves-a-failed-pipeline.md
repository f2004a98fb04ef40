# `cp --exec` saved a pipeline that had failed

**Found by** an independent test of the stated limits.

**How it showed.** `--exec 'encoder | filter'` replaced the object with half a film when the encoder died.

**Cause.** `/bin/sh` reports only a pipeline's last command.

**Fix.** The line is run by `bash --posix -o pipefail`. Debian 12's `/bin/sh` has no such option.

`encoder | keelhaul cp - URL` has [its own entry](cp-saves-a-pipe-whose-writer-died.md).

**Cost.** `--exec` needs bash, and `yes | head` now fails.

**Test.** `p2_c_a_programs_output_is_saved_only_if_it_exits_with_0`.

**Topic:** In the clients and commands.
