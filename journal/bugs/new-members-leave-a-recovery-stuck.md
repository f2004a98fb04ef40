# A recovery never ended if a new shard was given other members

**Status:** fixed.

**How it showed.** An independent test of the operator's tools changed a shard's members while `recover` waited, as the runbook
says, after those had already met. `--create` was refused, and the member did not start.

**Cause.** Any election made a folder count as used.

**Fix.** `--create` sets a folder aside if it is the same member's among other members, and its store and its log have no key but the
shard's own history. A first fix read only the log, and so refused a member that had run for long enough to trim that.
A further generation was considered, but would have outdated the bundles that the operator had just made.

**Cost.** None.

**Test.** `a_new_shard_can_be_given_other_members_until_it_has_keys`.

**Topic:** In the catalog.
