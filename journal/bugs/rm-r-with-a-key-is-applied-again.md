# `rm -r --idempotency-key`, run again, deleted newer objects

**How it showed.** The repeat deleted an object that had been saved since the first run.

**Cause.** A key is for one name, and the repeat listed names that the first run had never seen.

**Fix.** The key is refused together with `-r`. So is a key on a download by `cp`, which was ignored.
The help of `cp` says that its key holds for each object.

**Test.** `a_key_that_could_not_be_honoured_is_refused` printed `rm -r kh://farm/in --idempotency-key k:
exit status: 0`. The script exits with 0.

**Attempt to break it.** The key was given with `-r` in either order and with `-f`, and to `mv`. All
were refused as mistakes of usage. Keyed `rm` and `cp` still exit with 3 for a missing bucket or
source, and with 4 for a failed condition or other bytes. The script is right on the release
program.

**Cost.** Two combinations of arguments that were accepted are now errors.

**Topic:** In the clients and commands.
