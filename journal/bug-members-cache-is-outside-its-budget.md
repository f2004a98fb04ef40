# A catalog member's cache was outside its budget

**How it showed.** A member with a `node.memory` of 32 MiB held 78 MiB once 64 MiB of rows had been read, and could
have held 256 MiB of them. It is X20 of the list of promises, against promise 73.

**Cause.** `cache` was a setting of its own, with a fixed default, and was charged to nothing.

**Fix.** It is set aside from the budget, as [the write buffers](bug-member-outgrows-its-budget.md) are. Its default is a
quarter of what those leave, up to 256 MiB. A config whose cache and buffers would take over two thirds of the budget is
refused. `generate` gives a member up to 1 GiB, where it gave 256 MiB.

**Test.** `p5_l_a_members_cache_is_a_part_of_its_budget` printed `a member holds 78 MiB` without the fix.

**Cost.** A member that keeps a budget of 256 MiB has a cache of 40 MiB, so more of its reads go to the kernel's cache,
and it has 40 MiB less for connections. That was not timed. Run `generate` again, or raise `node.memory`: 1 GiB
gives a cache of 232 MiB. No format changes.
