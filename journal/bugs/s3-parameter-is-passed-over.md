# An S3 write ignored a parameter, and a list was returned as a part's bytes

**Who found it, and how it showed.** An independent test of the front. A part, a completion and a multi-delete took effect with
`dryrun=true`. boto3's `get_part` got 200 and XML. Beside a tagging, 145 of 200 deletes by a true size got 412.

**Cause.** `s3s` chooses an operation by the first sub-resource that it knows, and the front let any other parameter pass beside
that. A delete by size reported the front's own condition, on the version that it had examined, as the client's.

**Fix.** `crates/s3/src/parameters.rs` lists each write's parameters, and refuses others. The delete examines the object again.

**Cost.** None.

**Tests.** `testing/interop/test_parameters.py`, which walks boto3's model of S3. `test_write_headers.py` does the same for headers, and
found that `x-amz-bucket-namespace` was ignored. It is now refused, unless it is `global`.

**Topic:** In gateways and the S3 front.
