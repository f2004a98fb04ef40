# One call of `get_ranges` gave bytes of two versions

**How it showed.** With an overwrite during the call, ranges that were over 1 MiB apart came from
different versions.

**Cause.** The store kept the trait's default, which makes an unrelated get for each range.

**Fix.** The store has its own. The first range's head chooses the version, and the others name it.

**Test.** `p4_e_all_the_ranges_of_one_call_are_of_one_version` printed `left: [1, 1, 1, 1, 1, 1, 1, 1,
1, 1, 2, 2]`. The patch's test passes.

**Attempt to break it.** Three tasks asked for distant ranges while the object was replaced by
others of two sizes, or deleted, and gateways and the catalog were paused or killed. Each of the
1,860 calls that succeeded gave one version. The crate's `BufReader` still makes unrelated gets,
which [no store can pin](../inherited-behaviour.md).

**Cost.** A call with several distant ranges takes one more round trip.

**Topic:** In the clients and commands.
