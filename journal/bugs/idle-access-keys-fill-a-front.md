# Access keys that nobody used took all of a front's memory

**Who found it, and how it showed.** An independent test of the transport. With 500 keys in its file, a front timed out every transfer.

**Cause.** The check of the keys' health kept each one's connections open, and connections are charged to the budget.

**Fix.** One key asks for all that share its token. Sixteen tokens are checked at a time, in turn, and the other keys lose their
connections once no request has begun for 5 s. Sharing alone passed the script, but did nothing for keys with tokens of their own.

**What failed.** An independent test then found that a key forgot the discovered gateways with its connections, and got 503 once the configured
one was down. A new client now starts with those that the last check knew.

**Cost.** An idle key's next request waits for a handshake. With 500 tokens, `keelhaul_s3_failing_keys` lags by a minute.

**Tests.** `test_keys_that_nobody_uses_take_no_memory` and `test_an_idle_key_knows_the_gateways_that_others_have_discovered`, in
`testing/interop/test_crowding.py`.

**Topic:** In gateways and the S3 front.
