# The Rust library reported a change of settings as failed, and it was in force

**How it showed.** `set_lifecycle` timed out with an error for which `is_outcome_unknown()` was
false, and the rule was in force.

**Cause.** The library sent changes of settings and of the policy as reads, which raise no doubt.

**Fix.** They are writes with no key: in doubt once their stream has opened, unless that attempt is
refused. The gateway has [its own half](refused-settings-change-takes-effect.md).

**Test.** `p2_e_a_change_of_settings_whose_answer_is_late_is_not_a_definite_failure`, which is the
test of the patch, moved into the suite. With changes sent as reads again, it printed "timed out:
waiting for an answer, but it has [LifecycleRule ...]".

**Attempt to break it.** `admin limit`, `admin revoke` and `admin expire` were run with the catalog
paused. Each took effect afterwards, and each had said that its outcome was unknown. So had every
failed change that took effect, among 120 of a bucket's policy or lifecycle that a front had under
way when the catalog or the gateways were paused.

**Cost.** None.

**Topic:** In the catalog.
