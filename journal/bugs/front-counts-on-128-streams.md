# A front stalled at a gateway with a lower `max_streams`

**Who found it, and how it showed.** An independent test of the transport. With a limit of 64, 300 stalled uploads made a GET time out.

**Cause.** The front opened more connections only at 96 requests for each.

**Fix.** `Welcome` names the limit, and the front fills three quarters of the lowest that it has heard of.

**Cost.** A new field, which clients may ignore.

**Test.** `test_p5_stalled_uploads_stop_no_download_at_a_gateway_with_few_streams` in `testing/interop/test_crowding.py`.

**Topic:** In gateways and the S3 front.
