# A restore could go on setting one guard for ever

**Found by** a test that lost every answer of a restore. It did not end in 12 runs on starved cores, and was made laxer in `1970d3d4`.

**Cause.** A swap whose answer is lost is sent again, and then fails against its own write. The restore then made the guard anew. That guard holds an offset
from the shard's clock, so it differed whenever the clock had ticked, and the next lost answer began the same round again. On idle cores two rounds soon fell within one tick.
A real restore needed only one answer to arrive, so it could be delayed but hardly hang.

**Fix.** It ends when it reads the guard that it last sent.

**Test.** `late_repeats_of_a_restores_commands_cut_no_feed_short` has its old scene again, and lets the clock tick before each command. Without the fix it fails on idle cores too.

**Topic:** In the catalog.
