# An expired token worked again at a machine whose clock was slow

**Found by** an independent test of the record of requests.

**How it showed.** One machine of three was an hour slow, and its gateway rightly refused an expired token. Then another machine went down, or that gateway restarted, and `rm` with the token succeeded.

**Cause.** A gateway goes by the date that half of the storage domains have reached. With one silent, that was the slow machine's, and it replaced the later date that the gateway knew. And at a start,
requests that had waited for storage were served before the date was next compared with their tokens.

**Fix.** The answers now give the range in which the date lies, whatever the silent domains would say. The gateway moves its date only as far as into that range. A request's token is compared with
the date after that wait.

**Tests.** `s_6_a_slow_machine_refuses_an_expired_token_while_another_is_down`, and `the_clock_of_one_domain_decides_no_date`.

**What is left.** A gateway that starts while one domain of three is silent and another is slow cannot tell which of the two that answer is right.

**Topic:** In gateways and the S3 front.
