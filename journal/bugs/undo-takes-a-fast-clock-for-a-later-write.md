# An undo took a fast clock for a later write

**Found by** an independent check of a record of clients' requests.

**How it showed.** `undo --version` said that an idle name had changed meanwhile, if a gateway whose clock was ahead had written it.

**Cause.** That date was compared with another gateway's clock.

**Fix.** The first page needs no date, since it shows how things were at the start. On a later one, a date that is still to come gives way to the shard's.
Any other date after the start spares its name as before, since it may be true.

**Cost.** None.

**Test.** `o_137_an_undo_refuses_a_time_on_which_a_gateway_and_a_shard_disagree` and `TestAnUndoDoesNotTakeAFastClockForALaterWriteOrASlowOneForAnEarlier`. Later pages [now go by a number](../undo-numbers.md).

**Topic:** In the clients and commands.
