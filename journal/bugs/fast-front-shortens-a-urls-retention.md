# A front with a fast clock shortened the retention of a presigned PUT

**Found by** an independent test of the record of requests.

**How it showed.** A front was ten minutes ahead, and took a presigned PUT with a retention. Another front then removed that version for good, while it showed 593 s more.

**Cause.** The catalog keeps a version for the time that the front says is left. That was by the slower of the front's clock and the signer's, but the signer's was read only from headers.

**Fix.** A URL's date counts too. One of version 2 has none, so the front also asks a gateway. Either alone would leave a gap, since a front that runs inside a gateway shares its clock.

**Test.** `test_a_front_whose_clock_is_fast_shortens_no_retention`.

**Cost.** A retention that comes by a URL outlasts its date by the URL's age. A URL of version 2 at a gateway's own front still rests on that one machine's clock.

**Topic:** In gateways and the S3 front.
