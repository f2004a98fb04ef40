# `recover` went on with an earlier run that it had not checked

**Found by** an independent test of the operator's tools, in three ways.

**How it showed.** Each ended with exit 0.

- `recovery.json` outlived its load, after a Ctrl-C or in a copy of the folder. When the catalog's disks were later lost, `recover` loaded the old salvage with no plan. Every write since was gone, and a revocation was undone.
- After Ctrl-C of `recover --backup`, a plain `recover` finished the restore, unasked.
- A load was interrupted and repeated with fewer shards, in the same generation. A later recovery of the healthy cluster took a sixth of the names from the first attempt's rows.

**Cause.** The record was taken for a to-do list. Going on skipped the plan, took over the backup and the abandoned nodes, and loaded one generation twice. The only check asked the members for a map.

**Fix.** [No run goes on with another](../no-recovery-is-resumed.md). A salvage also passes over the guards of an unfinished load, since clusters that an earlier release has recovered may still have those.

**Cost.** After an interruption the nodes are restarted once more, by hand on several machines.

**Test.** `another_command_follows_a_kill_*`, `a_salvage_is_not_loaded_again_once_its_generation_has_served`, `members_that_a_salvage_lacks_are_not_passed_over_unless_they_are_abandoned_again` and
`a_guard_that_a_load_has_left_behind_claims_no_name`.

**Topic:** In the catalog.
