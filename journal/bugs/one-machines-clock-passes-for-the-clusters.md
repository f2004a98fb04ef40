# One machine's wall clock passed for the cluster's

**Found by** independent tests of the record of requests, as six bugs.

**How it showed.** With a gateway ahead, a presigned PUT's retention was shortened by as much, sound fronts refused good URLs, and an undo replaced a write that came after it began.
With a gateway behind, a mirror took another's write for an object that it had adopted, and replaced or deleted it.
A gateway that was ahead also gave out keys that the others refused, and with the shard's leader and the keeper ahead too, the catalog came to refuse the true time.

**Cause.** The storage nodes bounded a gateway's date only from below, and only in its welcome. A commit's `modified_ms` and a page's `time_ms` came from the bare clock.

**Fix.** A gateway has one `WallClock`, which dates welcomes, commits and pages. It is the machine's clock, kept between two bounds that the storage domains set, each to within a round trip.
The bounds go on by the monotonic clock, so a step is corrected before anyone is asked. The lower bound's tolerance of a second went from the dates, since an undo needs better.

An independent test of that found a new bug: the monotonic clock stands still in a suspended machine, so the upper bound held a right wall clock back for up to 30 s. A gateway cannot tell that from a wrong step.
So after a leap ahead of 50 ms, requests wait until the storage nodes have been asked again (`o_2_no_write_is_dated_in_the_past_when_every_wall_clock_has_leapt`).

A mirror should need no clock at all, so it now [draws a number](../undo-numbers.md), and adopts only objects with a lower one. It keeps the date as a second test, because a recovery resets the ranges' numbers.

An [earlier attempt](undo-replaces-a-newer-write.md) had the undo correct dates that were already stored, and failed because a version does not say whose clock dated it. Correcting them at the source has no such problem.

**Tests.** `o_2_a_gateway_whose_clock_is_wrong_dates_everything_by_the_storage_nodes`, `the_clock_of_one_domain_holds_no_gateway_back` and `no_date_makes_a_later_write_pass_for_an_adopted_object`.
Tests that needed wrong dates now set the storage nodes' clocks too, or the shard's.

**Cost.** If most storage domains are behind, a gateway whose clock is right is behind with them, and its keys may be refused as old. When all clocks step back, a gateway follows within 30 s. A leap ahead holds its requests for up to half a second, or two if storage is silent.
A commit reads the monotonic clock once more, and a write takes one lock fewer. A mirror's comparison makes one more commit in each range.

**What is left.** A gateway that has not yet heard most domains goes by its own clock, as does one in a cluster of two domains whose clocks differ.

**Topic:** In gateways and the S3 front.
