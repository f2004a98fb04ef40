# A stranger could ask a gateway which nodes it could not reach

**How it showed.** It was a known cost of [an earlier fix](healthy-while-gateways-cannot-read.md).
With no credential, anybody could learn the numbers of those nodes, and have the gateway make 500
probes a second.

**Cause.** A keeper has no token, and a gateway asked for no certificate, so it could not tell a keeper
from a stranger.

**Fix.** A gateway asks for a certificate in the handshake, and lets its peer show none. It answers the
question only for a keeper's. At most three issuers that come with a certificate are looked at, so that
a stranger cannot make the search for a path costly.

**Test.** `s_2_only_a_keeper_can_question_a_gateway_and_only_a_gateway_can_tell_it_of_a_revocation`
printed `one who is no keeper was told {"probe":...}` without the fix.

**Attempt to break it.** The keeper's question and the news of a revocation were each sent with no
certificate, a foreign one, and those of four roles. Only a keeper had its question answered, and
only a gateway its news.

**Cost.** Each handshake with a gateway has two more short messages, and no more round trips. A client
that shows a certificate of another authority is now refused.

**Topic:** In gateways and the S3 front.
