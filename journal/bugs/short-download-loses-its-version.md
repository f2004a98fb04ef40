# A paused download whose bytes had all come lost its version

**Found by** an independent test of the libraries.

**How it showed.** A reader of 100 KB got `VersionGone` after an overwrite, once other readers had made its client short of memory.

**Cause.** Its stream had ended, so nothing kept the version, and its bytes were then taken back.

**Fix.** It has a stand-in, in Rust and Go. Such stand-ins take turns in four slots, since a program may have thousands of short files open.

**What was set aside.** Never to take those bytes back would let stalled readers fill the budget.

**Cost.** They count towards the 200 or so versions that a client can keep in that way. Go has a timer for each download.

**Test.** `p4_d_a_paused_download_that_has_lost_its_stream_keeps_its_version` and `TestP4dAPausedDownloadWhoseBytesHaveAllComeKeepsItsVersion`.

**Topic:** In the clients and commands.
