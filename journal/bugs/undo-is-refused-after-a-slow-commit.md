# One slow commit made an undo of a whole bucket fail

**Found by** an independent test of the operator's tools.

**How it showed.** A new object had waited 3 s for its shard, across the chosen time. `undo -r` was refused.

**Cause.** Any version whose two dates lay on both sides of the time stopped the undo, even if nothing depended on it.

**Fix.** It is refused only if such a date decides which version a name gets. That refusal stays, since a slow commit looks just like a wrong clock.
Trusting the shard's date would put the wrong version back whenever its leader's clock is the wrong one.

**Test.** `o_137_a_doubtful_date_stops_an_undo_only_where_it_decides`, and Go's `TestADoubtfulDateStopsAnUndoOnlyWhereItDecides`.

**Topic:** In gateways and the S3 front.
