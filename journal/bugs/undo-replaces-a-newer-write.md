# An undo replaced a write that was made while it ran

**Status:** fixed. The second case went with [numbers for undos](../undo-numbers.md).

**Found by** independent tests of the fixes to undo.

**How it showed.** An undo was slow to connect, and replaced a write that was made meanwhile. And one through a gateway whose clock was 20 s ahead replaced a write that came between two of its pages.

**Cause.** Until a name has been listed, only dates show that it was written after the undo began. The undo dated its start by its first page, and by that one gateway's clock.

**Fix,** for the first. Both clients count back from that page to their own start, and read the clock again if the page was slow. The estimate errs towards a later start, so that an undo
does not spare the mistake just before it. A write within a round trip of the start is still in doubt.

**What failed,** for the second. Each page said how far its gateway was ahead of the storage nodes, and a name was spared if its gateway's date or its shard's fell in the undo's time by either clock
([the patch](../patches/undo-by-the-storage-nodes-clocks.patch)). The script passed. But an independent test then deleted 3,000 names through the only gateway, whose clock was 1 or 3 s ahead, and
an undo just afterwards skipped up to 449 of them. A version does not say whose clock dated it, so a fast gateway's own write from before the undo looks like a right one's from during it.
That takes only one wrong clock and no second writer, so it was taken out.

A number in each version that orders it among all of its range's writes would need no clock. A cheaper form of that was built later.

**Cost.** If the writer's gateway is ahead of the undo's, an undo that follows within that time can report the name as written meanwhile. It works when it is repeated.

**Tests.** `v_d_an_undo_spares_a_write_that_comes_before_its_first_page`, `TestAnUndoSparesWhatWasWrittenSinceItBegan` and
`o_137_an_undo_through_a_gateway_whose_clock_is_wrong_does_not_spare_the_mistake`.

**Topic:** In the clients and commands.
