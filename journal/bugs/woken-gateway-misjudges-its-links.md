# A gateway that had just been paused misjudged its links to storage

**Found by** the simulator's `--only-load`, when other changes had shifted its histories. The gateway's link is full there, and it is paused for 700 ms now and then.

**How it showed.** In one history of 18 a storage link went down, at the moment that the gateway woke. In two of another 18, the keeper repaired sound chunks.

**Causes.** A pause counts as silence up to the time at which the link's task meant to look next. A ping that had already waited in the full link was then over the limit, with its answer in the socket.

A last stripe goes with its seals unless some link is held back, and a link counts as that only while its bytes are moving. After a pause none is. Pieces then reach their nodes seconds apart, and
repair does not wait for a chunk that its node has never opened. We found this cause by reading, and did not see it in a trace.

**Fixes.** A silent link is looked at again 20 ms later. A stripe does not go with its seals while most of its nodes have writes that take 250 ms.

**Test.** `p5_j_full_links_and_stalls_fail_no_call_move_no_upload_and_cause_no_repair` failed before each fix. With both, 24 histories passed. Of 22 with the narrowest link and the longest pauses, one still had a chunk repaired.

**Cost.** A node that has really stopped is avoided 20 ms later.

**Topic:** In the keeper and storage.
