# The simulator took a shard that was added again for the one that had been removed

**How it showed.** Of about 2,000 new seeds at `b47d8941`, 79002364 failed to recover: `shard 1 has gone
back in time`. That shard had been removed, and another added under its number.

**Cause.** A gateway [shows a shard how far it had come](old-shard-goes-unnoticed.md), which counts
only within one creation of the shard. `--create` draws marks that tell creations apart. The simulated
disk kept none, so the new shard had the old one's creation, 0, and lacked its writes. Real nodes that
were taken through the same changes, with their gateway running, stayed healthy.

**Fix.** The simulated disk keeps marks, and a shard that is made after a removal starts with one. Only
the simulator changed, and only in histories that remove a shard and then add one. No check changed.

**Test.** That seed, which `a_shard_that_is_added_again_is_not_taken_for_the_one_that_was_removed`
replays. Its trace is the same up to the new shard, and it now passes. A later change to the source may
give the seed another history.

**Attempt to break it.** By reading, a second reader agrees that the simulator was wrong, and is as strict as
before. Real creations are equal only if both lack marks of their own, as those of an older program do.
That would give a false refusal, and no wrong answer. Members whose marks differ are still not simulated.

**Cost.** None.

**Topic:** In the tests.
