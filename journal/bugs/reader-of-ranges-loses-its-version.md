# A reader of ranges lost its version while it rested

**Found by** a review of the stated limits.

**How it showed.** An open fsspec file or a pinned `Store` failed with `VersionGone` two minutes after its object had been replaced.

**Cause.** Only an open stream keeps a version, and they had none between two ranges.

**Fix.** After two seconds they hold the stream with no credit that a resting download does, through `Client::keep_version`. A client has at most four of those, which take turns. It first had 64, and an independent test of the fix showed that idle files then took all of a tenant's limit of 32 streams.

**Cost.** Up to four slots, and three requests a second. Beyond about 200 open files, a turn comes too late for the default `grace`.
Separate gets that name a version are no reader that the library knows of, and still have only `grace`.

**Test.** `p4_d_a_paused_download_that_has_lost_its_stream_keeps_its_version`.

**Topic:** In the clients and commands.
