# `mirror --forget` succeeded though it had named no place

**Status:** fixed.

**How it showed.** An independent test of the operator's tools saw it by reading: without its `--part`, the command forgot
nothing.

**Cause.** To remove a document that is not there is no error.

**Fix.** It fails if an overlapping route has a place and its own has none. With no place at all it still succeeds, so it can be
repeated.

**Cost.** None.

**Test.** The end of `parts_share_the_names_and_each_keeps_its_place`.

**Topic:** In the clients and commands.
