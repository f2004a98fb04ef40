# s3fs-fuse could not shorten a large file

**Who found it, and how it showed.** An independent test of the clients. `truncate` of 40 MiB to 30 failed with EIO.

**Cause.** A regression from [the guard against copies that cut a newer put short](copy-onto-itself-undoes-a-write.md). s3fs copies the bytes that stay, with no condition.

**Fix.** Its requests were thought to be just those of a stale copy. A trace of s3fs 1.90 showed that they are not: `chmod` begins its upload with
`x-amz-metadata-directive`, and `truncate` does not. An upload by s3fs that lacks the header may now cut its object short. Its changes of metadata stay guarded, as do all other clients.

**What was rejected.** To refuse only if an earlier version had that very size needs no client's name, but replaced versions are forgotten after two minutes.

**Cost.** One more field in an upload's tag, which older fronts pass over. Only s3fs 1.90 was run.

**Test.** `test_s3fs_cuts_a_file_short_unless_it_only_means_to_change_its_metadata` in `testing/interop/test_one_commit.py`.

**Topic:** In gateways and the S3 front.
