# A resumed `cp --size` saved a shorter file

**Found by** an independent test of the clients.

**How it showed.** A `cp` of 34 MiB was interrupted after its last part. The next, with `--size 60MiB`, exited with 0.

**Cause.** A saved part was compared with what the source gave, and not with its range. Nothing compared the total with the size.

**Fix.** The Rust library checks the total before it completes the upload, as Go's does.

**Test.** `p2_c_an_upload_that_goes_on_from_its_last_part_is_still_held_to_its_size`.

**Topic:** In the clients and commands.
