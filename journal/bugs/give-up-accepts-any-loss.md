# `--give-up` accepted any loss

**How it showed.** Three storage nodes were removed while they ran on empty folders, and `--give-up`
named one of them. `apply` exited with 0, which is leave to wipe all three disks. It did the same
when the loss had grown since a failed `apply` had reported it. It has no script.

**Cause.** The flag switched the check of missing objects off.

**Fix.** The map lists each storage node that is drained or removed, until it is given up by name,
or an audit has found every chunk without it. While objects are missing, the command fails if that
list is not empty. A command that fails for missing chunks also leaves their number in the cluster's
folder, and `--give-up` fails, once, if it finds more. One that succeeds says what was lost.

**Test.** `p1_b_giving_up_one_node_does_not_cover_what_others_were_removed_with` and
`p1_b_giving_up_does_not_cover_a_loss_that_has_grown_since_it_was_reported` both printed ``called
`Result::unwrap_err()` on an `Ok` value``, since the command succeeded.

**Attempt to break it.** On a debug build, three dead nodes of six had the only copies of 18 chunks.
`apply` failed with no flag, with one of them named, when repeated, with a live node named, and with
two named after both keepers had restarted. It succeeded only with all three, and said what was
lost.

**Cost.** Nothing shows which disk had a missing chunk, so a node that was soundly drained in the
same change must be named too. The cluster map and the report have a new field.

**Topic:** In the keeper and storage.
