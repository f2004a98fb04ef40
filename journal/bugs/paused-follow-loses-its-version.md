# A paused follow lost its version

**Found by** an independent test of the libraries.

**How it showed.** A player paused on a `--follow` URL, the object was replaced, and the answer was cut after `grace`.

**Cause.** Only downloads had a stand-in while they had no stream.

**Fix.** A follow has one too, in Rust and Go. That is itself a follow, so it also keeps an upload that is committed later.

**Cost.** A slot for each such follow, which it gives to any that waits.

**Test.** `p4_d_a_paused_download_that_has_lost_its_stream_keeps_its_version` and `TestP4dAPausedFollowThatHasLostItsStreamOpensOneForItsVersion`.

**Topic:** In the clients and commands.
