# A returning node's damaged copies replaced good ones

**How it showed.** Seed 270308217 of the simulator, and then an independent review on real processes. A node was away for longer than `dead_after`, and came back with
damaged bytes. It got its groups back, the rebuilt copies were deleted, and the status was healthy. Two more lost disks then cost 50 of 200 objects.

**Cause.** A move ended once the digests agreed, and those come from the index. Any move to a node that still held stray copies had the same gap.

**Fix.** Before each comparison of a moving group, the keeper has its newcomer read back what it held on joining, for up to 4 s at a time. The node keeps
its place in memory, by column and epoch, so a new keeper goes on and a restarted node begins again. No leaver goes until that is done. What is damaged is then fetched like
anything else that is short.

| Option | Against |
|---|---|
| Make the scene wait for the scrubber | It hides the bug. |
| Read back when the copying has ended | Every move would read all that it had just written. |
| Read it all back in one request | What the node missed would stay short for hours. |

**Cost.** A returning disk is read once, in its idle time, and its stand-ins keep their space until then. An ordinary move costs one more request to each member.
The nodes' protocol has a new request.

**Test.** `p1_c_a_returning_node_s_damaged_copies_do_not_replace_good_ones`.

**Topic:** In the keeper and storage.
