# A paused download that had no stream lost its version

**Found by** independent tests of the libraries, the S3 front and the transport.

**How it showed.** A reader paused, its object was replaced, and after `grace` it got `VersionGone`. Through the S3 front that needed no fault.

**Cause.** Only an open stream keeps a version. One that was dropped for its memory, or lost with its gateway, was opened again only by the next read.

**Fix.** Such a download gets a stand-in: a get of the same version with no credit. If another call waits for a slot, the stand-in gives its own up once the gateway has had time to renew the version, and queues again. An `ObjectSource` that is cloned rests in the same way, since copies in parts were waiting for the slots that their own sources held.

**Cost.** A paused download holds a slot while nobody wants it, and each stand-in is a request in the gateway's metrics and access log. Readers of separate ranges, such as fsspec's, still have only `grace`.

**Test.** `p4_d_a_paused_download_that_has_lost_its_stream_keeps_its_version`, `a_copy_in_parts_does_not_wait_for_a_slot_that_its_source_holds` and `TestP4dAPausedDownloadThatHasLostItsStreamOpensOneForItsVersion`.

**Topic:** In the clients and commands.
