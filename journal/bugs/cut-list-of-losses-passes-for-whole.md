# A list of losses that was cut short passed for the whole

**Found by** an independent test of the mirror.

**How it showed.** Of 905 lost objects with long names, the map listed 668. A later bucket was said to have no losses, so
`mirror --once` exited with 0 and left five unreadable copies.

**Cause.** The list is cut at 1,000 names or 64 KiB, and the gateway took any list of under 1,000 for whole.

**Fix.** The keeper records in the map that its list is whole. Otherwise every bucket may have all the losses.

**Cost.** One flag in the map.

**Test.** `p1_h_a_bucket_whose_losses_do_not_fit_in_the_list_is_not_said_to_have_none`.

**Topic:** In the keeper and storage.
