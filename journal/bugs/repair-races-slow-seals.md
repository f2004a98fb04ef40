# Repair rebuilt pieces that were still being sealed

**How it showed.** In [the month](../the-month.md), with no fault at all, the keeper warned twice a second that
`the chunk is being sealed already`, beside 45 uploads a second.

**Cause.** A spinning disk gathers seals for 500 ms, and the keeper took a piece for missing after 250. The node read six
other pieces, wrote the result, and only then met the writer's own seal. Digests leave out uploads of the last two seconds, but a
slow upload began long before its seal.

**Fix.** A node waits for a seal that is under way before it fetches. And the keeper compares a group of spinning disks only if it
differs in two surveys in a row. By arithmetic, each survey of the farm would otherwise start over a thousand comparisons. The next run had
none of those warnings, where the first had 774.

A longer pause in the comparison would have been one line. But each would hold one of repair's places for that long, ahead of the moves.

**Test.** `repair_does_not_fetch_a_chunk_whose_seal_is_waiting_for_the_disk`.

**Topic:** In the keeper and storage.
