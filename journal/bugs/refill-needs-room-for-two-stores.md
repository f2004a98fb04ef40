# A member whose store took half of its disk could not come back

**How it showed.** After a long absence, every copy of another member's store failed for lack of
room.

**Cause.** The outdated store stayed until the copy was installed.

**Fix.** When a copy finds no room, and all the other members have caught up and applied more than
it has, the member gives its files up as it would damaged ones.

**Test.** `p1_b_a_member_with_no_room_for_two_stores_gives_up_its_old_one`, which without the fix
printed "the members' statuses, after it had waited a minute for health". The script passes.

**Attempt to break it.** Under load, all three members were killed just after one had given up a
store of 500 MiB. That member and another were then each killed again during the copies. It caught
up by itself, and none of 3,745 names that were looked up was missing.

**Cost.** Two copies fail before the third has room.

**Topic:** In the catalog.
