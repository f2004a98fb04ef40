# A reader that sought lost its version

**Found by** an independent test of the libraries.

**How it showed.** Python's reader got `VersionGone` after an overwrite, if it rested after a seek or read at random places. The CDK's reader had the second fault.

**Cause.** A seek ends the download, and a short one does not renew its version.

**Fix.** From its first seek, each keeps its version as an fsspec file does.

An independent test found that this at first failed the last read of a reader whose client had been closed.

**Cost.** They count towards the versions that a client can keep.

**Test.** `test_p4_d_a_reader_keeps_its_version_while_it_has_no_download` and `TestP4dAReaderThatKeepsSeekingHasAStandIn`.

**Topic:** In the clients and commands.
