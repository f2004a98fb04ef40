# A download that often lost its connection lost its version too

**How it showed.** A download of a deleted object ended with `VersionGone`, though it never stood still.

**Cause.** A gateway first [looked](../pinned-versions.md) whether a version had been replaced after a
quarter of `grace`, which is 30 s. If no attempt lasted so long, nobody ever renewed the garbage note.

**Fix.** A read that names its version, as a resumed one does, looks after 400 ms. To look at once would
cost every pinned range a second read of the catalog.

**Test.** `p4_d_a_download_keeps_its_version_though_it_often_loses_its_connection`.
