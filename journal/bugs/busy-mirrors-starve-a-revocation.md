# Mirrors of a busy source kept a far operator from revoking a URL

**Status:** mended, since [places have rows of their own](../mirror-places.md).

**Found by** an independent test of [the fix for a killed mirror](killed-mirror-follows-a-recent-snapshot.md). `fff2ca70` passed that test.

**How it showed.** Four mirrors copied 20 puts a second each into one bucket. From 200 ms away, `presign --revoke` failed after 30 s with "the settings have changed".

**Cause.** Each save of a place raises the revision of the bucket's settings, on which every other change is conditional. Once the gateway answered saves at once,
a mirror rested only 100 to 500 ms between them.

**Fix.** It rests for 500 ms more. And a lone revocation of a URL is made whatever the revision, since no order of revocations differs from another.

**Test.** `a_busy_mirror_leaves_time_for_a_change_of_settings`, and `o_120_a_url_is_revoked_whatever_has_changed_since_the_settings_were_read`.

**Cost.** A busy mirror's lag is about 0.25 s longer, by arithmetic.

**What remains.** A mirror of a busy source still saves about three times as often as it did in `fff2ca70`, so fewer mirrors, or a shorter round trip, can starve an operator's other changes.
The command then fails and says so. The cure is to keep places out of the revision, which needs a new format, and has not been tried.
A script with three mirrors and a round trip of 600 ms failed. `fff2ca70` passed it three times of three.
An idle source is no cure: its mirror was seen to save once a second, where `fff2ca70` took 2.5 s, and two such mirrors starved an operator 800 ms away.
Six mirrors at 600 ms starve one in `fff2ca70` too.

**Topic:** In the clients and commands.
