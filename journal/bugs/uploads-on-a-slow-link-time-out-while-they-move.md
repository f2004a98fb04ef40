# Uploads that shared a slow link timed out while they were sending

**How it showed.** `cp -r` of 64 files over 10 Mbit/s failed after 30 s, with 35 MiB sent.

**Cause.** Only the draining of a whole queue of blocks counted as progress.

**Fix.** It is one of four with [one fix](retries-outlast-the-timeout.md). While an upload waits
with blocks queued, it looks twice a second whether any has left (`upload/outflow.rs`).

**Test.** `p5_j_uploads_that_share_a_slow_link_do_not_time_out_while_they_move` printed `waiting for
credit`. The script exits with 0.

**Attempt to break it.** The script is right on the release program. With the storage nodes paused,
large uploads whose blocks had stopped leaving still gave up after their timeout of 5 s.

**Cost.** A timer for each upload that waits with blocks queued.

**Topic:** In the clients and commands.
