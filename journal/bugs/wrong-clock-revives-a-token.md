# One gateway's wrong clock brought revoked and expired tokens back

**Found by** an independent check of a record of clients' requests.

**How it showed.** A token was revoked through a gateway whose clock was two days ahead. Another, revoked earlier, then worked on every gateway, for good. Any change of
a bucket's settings did the same to revoked URLs. And a gateway whose clock was an hour behind took an expired token.

**Cause.** Each went by that gateway's clock alone, though storage nodes tell it theirs.

**Fix.** A revocation is forgotten only a day after it has expired by both. A token has expired once it has by either. The storage nodes' date is the earliest among half of them.

**Cost.** If half of the storage nodes are ahead, tokens expire early. While they are behind, old revocations are kept for longer.

**What is left.** A front judges a URL's expiry by its own clock.

**Tests.** `s_6_a_gateway_whose_clock_is_days_ahead_forgets_no_revocation` and `s_6_a_gateway_whose_clock_is_behind_takes_no_expired_token`.

**Topic:** In gateways and the S3 front.
