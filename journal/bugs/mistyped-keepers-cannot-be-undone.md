# A roster with mistyped keepers could not be undone

**Status:** fixed.

**How it showed.** An independent test of the operator's tools gave all keepers a wrong port. The mended roster then ended as
unknown, however often it was applied.

**Cause.** A gateway passed a roster only to the addresses that the map had.

**Fix.** It also tries those in the roster itself. A keeper's certificate still has to have its name. To refuse a roster whose
keepers do not answer would have stopped an operator who moves them, and would not have helped one whose keepers' machines are
gone.

**Cost.** None.

**Test.** `a_roster_with_wrong_addresses_for_all_keepers_can_be_undone`.

**Topic:** In the clients and commands.
