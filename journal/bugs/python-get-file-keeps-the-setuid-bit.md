# Python's `get_file` kept the setuid bit of the file that it replaced

**How it showed.** A download by root over another user's file of mode 6755 gave a file of root's with
that mode.

**Cause.** The whole mode was copied to a file with a new owner.

**Fix.** Only the nine bits of permission are, as in `keelhaul cp`.

**Test.** `test_a_download_does_not_keep_the_setuid_bit` printed `assert (36328 & 4095) == 488`. The
script exits with 0.

**Attempt to break it.** A download through fsspec's `get`, by way of a link to a file of mode 7755,
left mode 755. The script is right on the release program.

**Cost.** None.

**Topic:** In the clients and commands.
