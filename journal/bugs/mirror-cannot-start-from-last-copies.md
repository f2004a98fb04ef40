# A mirror could not copy from a source that could confirm no write

**Found by** an independent test of the mirror.

**How it showed.** Two storage nodes of three were dead, and the root had a new leader. `sync` worked, and the mirror timed out.

**Cause.** The lineage waited for a confirmed write of the present reign.

**Fix.** Without one, the mark is that of the reign's beginning.

**Cost.** None.

**Test.** `o_110_a_source_that_can_confirm_no_write_is_copied`.

**Topic:** In the clients and commands.
