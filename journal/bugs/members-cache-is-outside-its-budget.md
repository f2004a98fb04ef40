# A catalog member's cache was outside its budget

**How it showed.** A member with a `node.memory` of 32 MiB held 78 MiB once 64 MiB of rows had been read, and could
have held 256 MiB of them. It is X20 of the list of promises, against promise 73.

**Cause.** `cache` was a setting of its own, with a fixed default, and was charged to nothing.

**Fix.** It is set aside from the budget, as [the write buffers](member-outgrows-its-budget.md) are. Its default is
what those leave of three eighths of the budget, from a 64th of it up to 256 MiB. A config whose cache and buffers would
take over two thirds is refused. `generate` gives a member up to 512 MiB, where it gave 256 MiB and the cache.

**Test.** `p5_l_a_members_cache_is_a_part_of_its_budget` printed `a member holds 78 MiB` without the fix.

**Attempt to break it.** The default was at first a quarter of what the buffers left. A cluster of 57 nodes whose members
had the 36 MiB that `generate` had given them then never served, since their links left no room for a slot. And 1 GiB for
each member overcommitted a small machine. Both were mended, and `p5_l_the_default_cache_leaves_room_for_links_and_slots`
guards the first.

With the mending, that cluster of 57 was healthy, and its members used 65% of their budgets when idle, where they had
used 64%. A member's config from the earlier `generate` passes `--check`. With `cache = "256MiB"` added, it is refused
with the reason.

**Cost.** A member that keeps a budget of 256 MiB has a cache of only 4 MiB, so more of its reads go to the kernel's cache.
That was not timed, and the published benchmarks had 256 MiB. Run `generate` again, which gives 96 MiB, or raise
`node.memory` to 1 GiB, which gives 256 MiB. A config that names a `cache` needs that much more `node.memory`. No format
changes.

**Topic:** In the catalog.
