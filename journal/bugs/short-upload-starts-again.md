# A `cp` that was interrupted in its first minute uploaded everything again

**How it showed.** A copy of 120 MiB over a link of 80 Mbit/s was killed after 70%. Run again, it sent all 120.

**Cause.** Up to eight parts are under way at once. A part is one chunk, and the gateway makes a checkpoint only when a chunk is full or a minute old.

**Fix.** A part of a resumable upload asks for checkpoints: after a second and 4 MiB, and then ever less often. The same scene now sends 37% again.
[The decision](../resuming-cp.md#checkpoints-within-a-part) has the other options.

**Test.** `an_upload_that_is_killed_before_any_part_is_whole_goes_on`.

**Topic:** In the clients and commands.
