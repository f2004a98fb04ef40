# A lost kept version was reported as its sound object

**How it showed.** Only an old version had lost its bytes. The status named the object, and said to write it again or delete it.
That removed good data, and the cluster stayed unhealthy.

**Cause.** The audit kept only the name of each record whose chunk was missing.

**Fix.** It also notes whether any of them was the current version, and the entry says `spares_current` if none was. It does not name
the version, since versions may share a layout, which has no id.

**Test.** `p1_h_a_lost_kept_version_is_not_blamed_on_the_current_one`.

**Topic:** In the keeper and storage.
