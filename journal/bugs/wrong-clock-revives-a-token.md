# One gateway's wrong clock brought revoked and expired tokens back

**Found by** an independent check of a record of clients' requests.

**How it showed.** A token was revoked through a gateway whose clock was two days ahead. Another, revoked earlier, then worked on every gateway, for good. Any change of
a bucket's settings did the same to revoked URLs. And a gateway whose clock was an hour behind took an expired token.

**Cause.** Each went by that gateway's clock alone, though storage nodes tell it theirs.

**Fix.** A revocation is forgotten only a day after it has expired by both. A token has expired once it has by either. The storage nodes' date is the one that half of their failure domains have reached, and two at least.

**A first version** went by the first nodes to answer. An independent test showed that one fast machine with two of four nodes then made good tokens expire, and that a slow gateway was
confirmed by the node beside it. A gateway now waits 200 ms for the other answers, and counts domains.

**Cost.** If half of the domains are ahead, tokens expire early. While they are behind, old revocations are kept for longer.

**Mended later.** A front judged a URL's expiry by its own clock. It now goes by the later of that and the date in its gateway's welcome, less what the cluster skips.

**Tests.** `s_6_a_gateway_whose_clock_is_days_ahead_forgets_no_revocation`, `the_clock_of_one_domain_decides_no_date` and `s_6_a_gateway_whose_clock_is_behind_takes_no_expired_token`.

**Topic:** In gateways and the S3 front.
