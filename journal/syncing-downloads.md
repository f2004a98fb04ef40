# A downloaded file is synced before it is renamed into place

`cp`, `sync`, `profile add` and Python's `get_file` write a temporary file, and rename it when it is
whole. They now sync the file first, and then its folder and any folders that they made.

**Status:** decided in the second version, and still in force.

## Why

They used to rename with no sync, so a power cut could leave an empty file where a whole one had
been. The price is two syncs for each file, where there were none.

The folders that `serve` and `cluster up` make for their data were not synced either, and now are.

**Topic:** Clients and the S3 front. A power cut could leave an empty file.
