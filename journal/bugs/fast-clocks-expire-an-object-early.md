# Fast monotonic clocks made an expiry rule delete early

**How it showed.** With every member's monotonic clock four times as fast, and every wall clock right, a rule of 60 s deleted an
object after 23 s.

**Cause.** An object's age was by the shard's clock alone. [That was on purpose](fast-clocks-forget-a-chosen-key.md), lest a gateway whose
wall clock is a year ahead have its objects kept for a year.

**Fix.** The object's date must also be as far from the keeper's wall clock as the rule is long, in either direction. A date that
far ahead shows only that a clock is wrong, so it keeps nothing.

**Test.** Without the fix, `an_expiry_rule_deletes_no_sooner_if_every_member_has_a_fast_monotonic_clock` printed
"an object is deleted after 7.402538464s". The script passed unchanged.

**What is left.** A rule still deletes early if the monotonic clocks are fast and a wall clock is wrong as well. `grace`, `abandon_after`,
`multipart_expiry` and `feed_retention` still go by the shard's clock alone. What they end early is then refused with an error.

**Cost.** A wrong wall clock can keep an object for longer, by up to twice the rule's time.

**Attempt to break it.** With the members' monotonic clocks four times as fast and a rule of 30 s, a copy of an older object, an overwrite and an upload that
had been open for 4 s each went 33 s after its commit. The test passed three times in three on busy cores.

**Topic:** In gateways and the S3 front.
