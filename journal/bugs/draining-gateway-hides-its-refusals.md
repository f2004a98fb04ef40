# Requests that a draining gateway refused were not in the access log

**Found by** an independent check of a record against the promises.

**How it showed.** Attempts that ended as `Draining` during a restart had no record, and lay before the gap of the gateway's stop.

**Cause.** The transport answers an OPEN that has crossed a GOAWAY by itself, and dropped its request unread. The same went for the GOAWAY that follows a jump of the clock or a restore.

**Fix.** The transport hands such a request to its service, and the gateway logs it as `draining`. It answers no other request by itself.

**Cost.** None. Slots bound these requests.

**Test.** `o_181_a_request_that_a_draining_gateway_refuses_is_logged`.

**Topic:** In gateways and the S3 front.
