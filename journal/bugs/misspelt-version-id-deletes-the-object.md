# A delete with an empty or misspelt version id removed the current object

**Who found it, and how it showed.** Two independent tests, with `--version-id ""` and `?VersionId=1`. A third found
that a part, a completion and a multi-delete ignored `?dryrun`, and that `get_part` gave XML as a part's bytes.

**Cause.** An empty id counted as none. Parameters were checked in lower case, though `s3s` reads one spelling, and only
for five operations.

**Fix.** `parameters.rs` lists the exact parameters of every write, and any other is refused. So is an empty or misspelt
id, for reads too.

**Cost.** Programs that sent an empty `versionId` get 400, as from S3.

**Tests.** `test_an_empty_or_misspelt_version_id_is_not_the_current_version`.

**Topic:** In gateways and the S3 front.
