# A recovery's plan called the root whole though it had forgotten a shard

**How it showed.** `p1_h_a_forgotten_shard_does_not_serve_again_if_the_root_goes_back_twice` failed once in CI. The root and every storage node were on copies from
before a shard was added. The plan said "shard 0: kept". A moment later the root learnt of its loss, and `recover` stopped with "more may be lost than was shown".
When it learnt too late, the recovery went ahead, and nobody was told to repeat the root's lost revocations and settings.

**Cause.** The plan judged the root only by its notes, and those were as old as it was.

**Fix.** A shard that the map does not list, and that has a range from a later move than any in the map, shows that the root lacks writes.

**Tests.** The three tests that forget a shard in this way now also read the plan.

**Topic:** In the catalog. The plan went only by notes that were equally old.
