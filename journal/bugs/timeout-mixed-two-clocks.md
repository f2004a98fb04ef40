# Tests on the paced clock timed out once it had lagged

**Found by** a run of CI on busy cores.

**How it showed.** `p5_j_an_upload_that_is_interrupted_while_it_catches_up_goes_on` failed with "before the request was sent".
Stopping the test's process for 5 s gave the same error.

**Cause.** An operation's limit is on the runtime's clock, which these tests hold back while the machine is stalled. When it began an
attempt, it compared that limit with real time. So once the one lagged the other by the timeout, no attempt could begin, in any test on that clock.
Outside tests the two clocks are the same, so no user was affected.

**Fix.** The check, the time left that a request states, and the time spent in waiting for a slot all go by the runtime's clock.

**Test.** `a_timeout_goes_by_the_runtimes_clock_however_far_that_lags`

**Cost.** One more reading of the clock for each attempt, and another for each request.

**Topic:** In the tests.
