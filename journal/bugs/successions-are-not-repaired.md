# Successions were lost with their disks, and pushed out by a drain

**Status:** fixed. [The archive](../archive-of-the-log.md) has since replaced the successions.

**Found by** independent tests of [the successions](recovery-leaves-neither-version.md).

**How it showed.** After each storage disk had been emptied and refilled in turn, a restore left overwritten names with neither version.
So it did for 5 of 30 names after three of six nodes with full logs had been drained.

**Cause.** Repair copied only chunks. A drain appended the leaver's whole log, twice, to logs that then dropped all that they had.
And with two domains up, the second copy went to whichever node answered first, which could be in the first one's domain.

**Fix.** One job reads every log, finds by their hashes the pages that are not in two domains, and copies those. It runs when a node starts,
fails, dies or drains, and replaces the hand-over. A new page tries every other domain before it goes twice to one.

The first draft copied every lone page. But a page is also alone when its other holder has dropped it for its age, so each restart would have
pushed later pages out with older ones. Pages have no date, and a date would be a new format. So a log takes copies only up to three quarters of its
room, or an eighth of it when a node has been lost, and the latest of each source come first.

An independent test of this fix found three gaps. A drain left out the oldest quarter of a log though new nodes had room. A keeper that took over from one that had died with a
storage node saw no loss, and so made no room. And a page that a full file system refused was offered to no other node. The last has no test in the suites.

**A lead that did not hold,** by reading alone. A second restore may choose a successor whose bytes are gone. Versions rise across restores, so a later one is
recorded whenever that name has an object at the time. If it has none, this is a lost delete.

**Cost.** The keeper reads up to a thousandth of each disk, one at a time, after each start of a storage node and each change of leader, and again for each
half million pages. That was not timed on a large cluster. After a disk is replaced, health waits for it, unless the leader changes meanwhile. With two domains up,
collection waits for the slower. A drain of a full log hands over only its later part.

**Tests.** `successors_are_found_though_every_disk_has_been_emptied_in_turn`, `a_drain_keeps_both_copies_of_the_latest_pages`,
`a_drain_keeps_the_oldest_pages_too_if_other_nodes_have_room`, `a_new_keeper_makes_up_for_a_node_that_has_died_with_the_last`,
`a_page_goes_twice_to_one_domain_only_if_no_other_takes_it`.

**Topic:** In the keeper and storage.
