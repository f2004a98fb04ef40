# An override could go without a new era, and the status did not name the root's wait

These were left of [a wider bug](cut-off-gateway-writes-to-a-lost-bucket.md).

**How it showed.** A second override lost the first one's pardon. A gateway that was cut off in between
confirmed 16 puts into a lost bucket. And if every member restarted just after an override, there
was no pardon at all. `admin status` said nothing while the root waited for the other shards to be told.

**Cause.** The era was the count of the root's pardons, and went back with the root. An override's id was
only in memory.

**Fix.** Each shard remembers the highest era that it was ever told, and the gateway that announces a
pardon first gives it a higher one. That is also no less than the time in microseconds, which is all that
a root with no other shard has. Gateways drop their cached buckets by a random id of the pardon.

A member puts an override's id on its disk before it acts on it, or on a message of any member that knows
it. It removes the id once the pardon is recorded. The root's wait is a problem in the report.

**Tests.** Without the fix:

| Test | It printed |
|---|---|
| `p1_h_an_override_that_loses_an_earlier_one_begins_another_era` | "a gateway that may have a lost bucket's id is served" |
| `p1_h_it_is_not_healthy_while_the_root_waits_for_its_loss_to_be_told` | "gave up waiting until the wait is named" |
| `p1_h_an_override_is_pardoned_though_all_who_know_of_it_restart_before_the_first_request` | "the shard answers as if it had lost nothing" |

**Attempt to break it.** The cluster served again after each of two overrides of the root in a row, and
after dozens of runs of `resume-collection` under load. The rest was only read. That showed that an older
program drops the lineage's new fields when it rewrites it, so the changelog forbids an override until every
node is upgraded. No test has the overridden member lose its disk again before the pardon, which leaves only
the others' copies of the id: the third test had that as a second round, which was dropped.

**Cost.** The cluster is unhealthy for about a second after `resume-collection`. Gateways of an older
program are refused after the next pardon of the root, until they are upgraded. An override that never took
effect still gets its pardon after a restart, as does a copy of a folder that was taken in the half second
before a pardon. The lineage has four more fields, and old folders still open.

**Topic:** In the catalog.
