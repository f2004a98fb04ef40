# A reader of ranges lost its version while it rested

**Found by** a review of the stated limits.

**How it showed.** An open fsspec file or a pinned `Store` failed with `VersionGone` two minutes after its object had been replaced.

**Cause.** Only an open stream keeps a version, and they had none between two ranges.

**Fix.** After two seconds they hold the stream with no credit that a resting download does, through `Client::keep_version`. A client has at most 64 of those, which take turns.

**Cost.** Up to 64 slots, which any waiting call can take, and up to about 40 requests a second once more files than that are open. Beyond about 4,000 open files, a turn comes too late for the default `grace`.
Separate gets that name a version are no reader that the library knows of, and still have only `grace`.

**Test.** `p4_d_a_paused_download_that_has_lost_its_stream_keeps_its_version`.

**Topic:** In the clients and commands.
