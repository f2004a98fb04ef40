# An undo replaced a write that was made while it ran

**Status:** narrowed. A case is open.

**Found by** independent tests of the fixes to undo.

**How it showed.** An undo was slow to connect, and replaced a write that was made meanwhile. And one through a gateway whose clock was 20 s ahead replaced a write that came between two of its pages.

**Cause.** Until a name has been listed, only dates show that it was written after the undo began. The undo dated its start by its first page, and by that one gateway's clock.

**Fix.** Both clients count back from that page to their own start, and read the clock again if the page was slow. A page also says how far its gateway is surely ahead of the storage nodes.
A name is spared if its gateway's date, or its shard's, falls in the undo's time by either clock. Each estimate errs towards a later start, so that an undo never spares the mistake just before it.

**What is left.** The writer's gateway may be behind by under 2 s. Its version then has no date of the shard's, and a write in that much of the undo's start is dated before it. The stored version is the very one
that a right clock gives for a write just before the undo, which must be replaced. So no reading of dates can tell them apart. A number in each version that orders it among all of its range's writes could,
but is a new stored format, and was not built. A write within a round trip of the start is in doubt too.

**Cost.** A page has a new field. If the writer's clock is ahead, an undo that follows within that time can report the name as written meanwhile. It works when it is repeated.

**Tests.** `v_d_an_undo_spares_a_write_that_comes_before_its_first_page`, `v_d_an_undo_through_a_gateway_whose_clock_is_ahead_spares_a_newer_write` and `TestAnUndoSparesWhatWasWrittenSinceItBegan`.
[The script](../../testing/known-bugs/guarantees/undo-replaces-a-write-by-a-slow-clock.py) of what is left is expected to fail.

**Topic:** In the clients and commands.
