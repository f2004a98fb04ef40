# A keeper that woke deleted by a rule which had been removed

**Status:** fixed.

**How it showed.** An independent test of a record under faults. The keeper was paused for a second, and `admin expire --never`
succeeded. Of the objects that a list then showed, 512 went.

**Cause.** The keeper read the rule in the root, and deleted in other shards. Their only check was a revision that versioning
raises.

**Fix.** After a change of rules, its gateway raises a number in each range. The keeper reads that before the rules, and the range
compares it in the delete's commit.

**Cost.** A change of expiry or lifecycle rules ends as unknown while any shard is down, though it is in force. A system test had
counted on the old behaviour to show that a rewritten object is spared; the catalog's own tests now show that.

**Test.** `o_123_a_keeper_that_wakes_deletes_nothing_by_a_rule_that_has_been_removed`.

**Topic:** In the catalog.
