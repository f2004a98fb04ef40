# Storage nodes vouched for an era that had ended, if the root went back twice

A breaker found it in [the fix for a forgotten shard](old-root-misses-a-gateway-cut-off-with-a-storage-node.md).

**How it showed.** A gateway was cut off from the root, which was overridden on a copy from before a shard was added. The gateway rightly stopped using that shard.
Then the root was overridden on the same copy again, with no gateway to end that. The scene printed "15 objects that were lost are found again, and 15 puts confirmed".

**Cause.** A storage node named whatever era it had last read from the root. The copy had the era from before the first override, which was still that gateway's.

**Fix.** A storage node names no era while the root has gone back, or has been pardoned and has yet to choose a new one. It keeps no state for that, so a restart changes nothing. It still takes marks.

**Tests.** The scene passes unchanged with the fix. `p1_h_an_overridden_root_gives_no_era_to_vouch_for_until_it_has_chosen_a_new_one` checks what a node's catalog says before, during and after an override.
Without the fix it printed "gave up waiting until the era that may have ended is no longer named".

**Cost.** While the root is held in that way, a gateway that cannot reach it cannot use the ranges that need vouching, though the storage nodes answer.

**Attempt to break it.** It found what is left. A root that had gone back, was killed, and had its loss accepted later, served in each phase just as with the program from before the vouching.

## What is left

If all of the root's members go back to copies from before an override, and no keeper or gateway shows it a later mark, it does not know of its loss. Until then the storage nodes name the old era again.
Its test is expected to fail, and printed "15 objects that were lost are found again, and 15 puts are confirmed". With a keeper running, nothing was served.

**Topic:** In the catalog.
