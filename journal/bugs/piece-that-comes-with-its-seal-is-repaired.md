# A piece that came with its seal was repaired on its way

**Found by** the simulator's history of full links, at seed 0, once slow uploads' last stripes [went with their seals](../lingering-seals.md).

**How it showed.** With no fault, the keeper repaired one or two sound chunks. With other timings, the gateway outgrew its memory.

**The cause.** A stripe goes with its seals only where seals are quick. To reach the farm's busy tunnels, *quick* had been raised from 20 ms to 150, which a narrow link that is full can also meet.
The pieces then arrive far apart. A node that is asked to fetch a chunk waits for its writer only if it has that chunk open or the upload is new, and here neither holds.

| Quick means under | Seed 0, with lingering and without |
|---|---|
| 0, 20, 35 or 50 ms | Both pass. |
| 75, 100 or 150 ms | Both fail. |

**What failed.** The gateway first kept stripes and seals apart while the nodes were behind. That cleared 24 seeds, until the pacer changed.
The keeper then waited 350 ms for a missing piece in place of 250, and then a second. The latter passed in one build, and failed in the next.

**The fix** undoes the cause: quick is 20 ms again. 50 would have been fitted to one history.

**The cost.** Where a round trip takes over 20 ms, as at the farm's crests, a stripe and its seals are two requests. A rule that went by a link's rate, and not its delay, could win that back.
`journal/patches/fewer-requests-for-cells.patch` raises the bound further, and must not land so.

**The test** is `p5_j_full_links_and_stalls_fail_no_call_move_no_upload_and_cause_no_repair`, which failed before.

**Topic:** In the keeper and storage. A short delay does not show that a link is wide.
