# A gateway of 64 MiB carried less than one of 63

**Found by** an independent test of the gateway's fixes. It was a regression of [paying for the program](gateways-program-is-outside-its-budget.md).

**How it showed.** With 64 MiB, 32 of 40 commands that each held a live upload failed as busy. With 63 MiB, none did.

**Cause.** 48 MiB were taken from any `node.memory` of 64 MiB or more, and nothing from less. So all from 64 to 110 MiB had a smaller budget than 63.

**Fix.** The program is paid for only out of what is above 64 MiB. Up to there the budget is what it always was, from 64 to 112 MiB it is 64 MiB, and then it grows again.

**Cost.** A gateway of 64 MiB can again hold more than that, as the earlier entry's table shows, and warns when it starts. It cannot be otherwise: beside 42 MiB of program it would
have 22 for streams, and a gateway of 63 has long carried loads that take 32. A floor of 16 MiB would keep it within its memory, and would break every working config from 17 to 63 MiB.

Storage nodes, keepers and separate fronts still take nothing off. For a storage node that would shrink the room for an index which it may have filled.

**Test.** `more_memory_never_gives_a_gateway_a_smaller_budget`. `p5_l_a_gateways_whole_process_stays_within_its_memory` now has 112 MiB, the least for which that is promised.

**Topic:** In gateways and the S3 front.
