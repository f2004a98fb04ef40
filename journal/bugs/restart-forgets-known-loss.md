# A restart turned a known loss into healthy

**How it showed.** An object had a flipped bit in every copy, and was listed as lost. After a
restart of the storage nodes the cluster was healthy, and the object as unreadable as before.

**Cause.** Marks of damage were only in memory.

**Fix.** The superblock lists the damaged chunks, up to 10,000. It is saved as soon as one is found,
and at a clean stop. A start reads each of them, and marks those that still fail.

**Test.** `p1_h_a_known_loss_outlasts_a_restart_of_the_storage_nodes` failed at its last assertion,
with an empty `lost_objects`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. A single server was then killed
with SIGKILL after it had found damage to a small object, to a large one, and on a disk with no free
block, and stayed unhealthy each time. With 400 damaged objects on such a disk the list could not
grow, so the restart remembered only 142 as lost, but the report was still unhealthy.

**Cost.** A start reads the chunks that were damaged. The superblock has a new field, and old
folders open as before.

What did not fit in the list was forgotten, which [has since been fixed](full-disk-forgets-known-damage.md).

**Topic:** In the keeper and storage.
