# Two mutants that the simulator had stopped noticing

Neither safeguard is redundant.

## `best-asks-once`

It matters only if the best candidate asks while its rival still trusts the dead leader. Of 1,000 histories, 78 end with a dead leader. Where that is
killed, all followers find its port closed within one message's time of each other, so a request seldom comes first.

In half of those endings, one follower now finds out a round trip before the others.

| | Histories that fail |
|---|---|
| The mutant, before | 0 of 1,000 |
| The mutant, now | 6 of 1,000, by `Failover` |
| No mutant, now | 0 of 2,000 |

## `requests-uncharged`

Seed 14, which first caught it, still has the neighbour that stalls puts with the largest metadata, on a gateway of 32 MiB.
The check is that the heap stays within the budget and 4 MiB more, which is 37.7 MB.

| Four seconds after that neighbour began | Heap, MB | Charged, MB |
|---|--:|--:|
| With the mutant | 26.1 | 24.2 |
| Without | 4.7 | 25.5 |

So the mutant takes over five times the memory, but the gateway has stopped giving out slots before that passes the check. To hold the heap against what is
charged, with the same slack, would not catch it either.

It has left `mutants.toml`. `p5_l_a_parked_upload_is_charged_for_its_metadata` holds one stream's real memory against its charge instead.

**Topic:** Testing and measuring.
