# The access log hid requests, and showed no gap

**Status:** fixed.

**How it showed.** Independent tests of the log. A tenant at its quota lost its records, so a token that could fill the quota
could hide its requests. With one download open, a log that was off for 12 s showed a gap of one. `--since` within a long gap
showed nothing, and `--until` hid the gap in which an earlier request was lost.

**Cause.** Batches were refused like any put. A chain went on for as long as any request held its buffer. The search looked back
two minutes, and took a gap's times for those of requests' beginnings.

**Fix.** No quota refuses a batch. A chain ends with its setting, and later records go in batches that cover no time. A search
expects batches from the log's very first on, and shows every later gap.

The first fix marked the chain as cleanly ended at once. A test of it showed that a crash then lost an open download with no gap, so
that mark now waits for the last request.

**Cost.** A log can pass a quota without bound. A search takes one more list, and with `--until` shows more gaps. The test of full
buffers stopped the log with a quota, and now stops storage nodes.

**Test.** `o_183_no_quota_stops_the_log`, and the three `o_184_...` of `testing/system/security/access_log.rs`.

**Topic:** In gateways and the S3 front.
