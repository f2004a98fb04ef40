# A short drain mixed the classes for good

**How it showed.** An independent test of the keeper drained two of seven spinning nodes, and took them back. The scheme went from 4+2 to 6+3, and large objects stayed on the solid-state disks.

**Cause.** While the classes were pooled they counted as ten domains. The wider groups then needed more spinning domains than there were.

**Fix.** Classes that have been apart get no wider scheme while they are pooled, unless no spinning disk is left. That costs nothing.

**Test.** `a_short_drain_does_not_mix_the_classes_for_good`.

**Topic:** In the keeper and storage.
