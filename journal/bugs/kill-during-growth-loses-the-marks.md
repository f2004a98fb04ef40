# A member that was killed as its shard grew forgot its creation

**Status:** fixed.

**Found by** an independent test of the operator's commands.

**How it showed.** One of the first three members was killed at the change to five. The others then took it for a member of another creation, and the shard served nobody.

**Cause.** It removed its folder of marks, and then renamed a new one into its place.

**Fix.** Growth only adds two marks, so it now adds them to the folder that is there.

**Cost.** None.

**Test.** `p1_a_growth_never_takes_the_marks_of_a_members_creation_away`.

**Topic:** In the catalog.
