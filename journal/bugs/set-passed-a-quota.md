# Sets passed a quota without bound

**Status:** fixed.

**How it showed.** An independent test of the admitted limits. At `--space 0`, a hundred sets took a bucket that keeps versions
from 10 MiB to 1,010.

**Cause.** A set, and a copy onto its own name, were never checked, since they store no bytes. But each keeps one more version.

**Fix.** At a quota the gateway sends a set that the shard refuses if it would add a version. The shard decides, since only it
knows that, and whether the key has a result.

**Cost.** Such a set now fails. An undo still goes on, so that a full bucket can be put right, and so undos can still pass the
quota.

**Test.** `o_141_at_the_quota_a_set_adds_no_version_but_an_undo_and_a_repeat_go_on`.

**Topic:** In the catalog.
