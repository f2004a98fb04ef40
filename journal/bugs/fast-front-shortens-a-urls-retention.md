# A front with a fast clock shortened the retention of a presigned PUT

**Found by** an independent test of the record of requests.

**How it showed.** A front was ten minutes ahead, and took a presigned PUT with a retention. Another front then removed that version for good, while it showed 593 s more.

**Cause.** The catalog keeps a version for the time that the front says is left. That was by the slower of the front's clock and the signer's, but the signer's was read only from headers.

**Fix.** The front asks a gateway for the time too.

**What failed.** We also took a URL's own date for the signer's clock. An independent test of that showed a version locked for the URL's whole age past its date, and a date in the past accepted, with no wrong clock. We took it out.

**Test.** `test_a_front_whose_clock_is_fast_shortens_no_retention`.

**What is left.** A presigned PUT at a front whose gateway is ahead too, as on one machine. That needs a gateway's date to be bounded from above by the storage nodes'.

**Topic:** In gateways and the S3 front.
