# A change of settings was answered "no effect" after its commit

**How it showed.** A lifecycle rule was refused as `Unavailable`, and deleted the bucket's objects.
In `applied-settings-change-is-told-condition-failed`, a change was told `ConditionFailed` because
of its own commit.

**Cause.** The gateway did more work after the commit, and passed its errors on as they were. The
catalog's client took a declined swap for a failed condition, although its own earlier attempt was
in doubt.

**Fix.** The commit is the last step of one function, and every error after it is `OutcomeUnknown`,
for the policy too. A declined swap that follows a doubt succeeds if the stored settings are its
own, and is unknown otherwise.

**Test.** `o_12_a_change_of_settings_that_runs_out_of_time_after_its_commit_is_unknown` and
`p2_e_a_change_of_settings_whose_answer_was_lost_is_not_told_that_it_failed`, which without the fix
printed "Err(Unavailable)" and "left: Err(ConditionFailed)". Both scripts pass.

**Attempt to break it.** Two gateways raced 8,840 changes of 40 buckets' settings, with 5 ms to 30 s
left, while one to three members were paused or killed 40 times. Each of the 2,962 that succeeded
was in force, none of the 2,533 that were refused was, and no two succeeded on one revision.

**Cost.** None.

**Topic:** In the catalog.
