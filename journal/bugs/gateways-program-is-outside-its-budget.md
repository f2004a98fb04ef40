# A gateway's resident memory passed its budget

**Found by** independent tests of the transport and of the admitted limits.

**How it showed, and the cause.** All of the excess was the program's file, which nothing paid for. In MiB, with release builds:

| Load | `node.memory` | Resident | The program's file | The rest |
|---|---|---|---|---|
| None | 64 | 45 | 41 | 4 |
| 8,000 stalled uploads | 64 | 74 | 42 | 32 |
| Eight copies of a folder | 32 | 66 | 42 | 24 |
| The same | 64 | 84 | 42 | 42 |

**Fix.** `keelhaul gateway` takes 48 MiB off `node.memory` before it sizes anything, as [a member does](members-program-is-outside-its-budget.md). The two loads at 64 MiB then came to 41 and 48, in a test build whose file took 35.

**What is left.** With 64 MiB or less, a gateway starts as it did, and warns, and [it takes 112 MiB to pay for all](more-memory-carries-less.md). To refuse would stop configs that were valid. Storage nodes, keepers and separate fronts take nothing off. For a storage node, that would shrink the room for an index which it may have filled.

**Cost.** The same `node.memory` holds 48 MiB less for streams.

**Test.** `p5_l_a_gateways_whole_process_stays_within_its_memory`.

**Topic:** In gateways and the S3 front.
