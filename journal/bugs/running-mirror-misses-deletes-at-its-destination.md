# A running mirror vouched for copies that had been deleted or replaced

**Status:** fixed.

**How it showed.** An independent test of admitted limits deleted a copy. The lag stayed near zero, and a failover would have lost
the object.

**Cause.** Only the source's feed said which names to look at.

**Fix.** The mirror follows the destination's feed too, adds one if there is none, and vouches only up to the earlier of the two.
It passes over its own puts and deletes, whose versions it knows beforehand, and over names that the source lacks. A comparison at
intervals would have needed no feed, but its lag would have been that interval, or a lie.

**Cost.** A feed's entry for each write at the destination, one more waiting request, and a second cursor in the place. A place
with no room for that compares at each start. Two mirrors of the same names each look again at the other's copies.

**Test.** `what_is_deleted_at_the_destination_is_sent_again_though_the_mirror_was_stopped_then` and
`a_running_mirror_vouches_beside_others_names_but_not_for_a_copy_that_they_have_replaced`.

**Topic:** In the clients and commands.
