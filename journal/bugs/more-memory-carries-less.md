# A gateway of 64 MiB carried less than one of 63

**Found by** an independent test of the gateway's fixes. It was a regression of [paying for the program](gateways-program-is-outside-its-budget.md).

**How it showed.** With 64 MiB, 32 of 40 commands that each held a live upload failed as busy. With 63 MiB, none did.

**Cause.** 48 MiB were taken from any `node.memory` of 64 MiB or more, and nothing from less. So all from 64 to 110 MiB had a smaller budget than 63.

**First fix.** The program was paid for only out of what was above 64 MiB. That kept every config working, but a gateway under 112 MiB held more than its memory, storage nodes
and keepers paid nothing, and the gateway's test had to be loosened from 80 to 112 MiB.

**Fix.** One rule for every node: the budget is `node.memory` less 48 MiB, and less than 80 MiB is refused (64 for a catalog member). A floor of 64 was rejected, since a
budget of 16 MiB is what failed above. `generate` raises a smaller setting to the floor, with a warning. To add 48 MiB to it instead would have kept its budget, but 63 would again
have carried more than 80.

**Cost.** A storage node's index has a share of a budget that is 48 MiB smaller, unless its memory is raised, as `generate` does for the shares that it works out.
A separate front's `memory` is still a client's budget, for bodies only: documented commands give it 16 MiB, and it does not bound the front's connections either.

**Test.** `p5_l_every_role_pays_for_its_program_or_is_refused`, `more_memory_never_gives_a_gateway_a_smaller_budget`. `p5_l_a_gateways_whole_process_stays_within_its_memory` has 80 MiB again.

**Topic:** In gateways and the S3 front.
