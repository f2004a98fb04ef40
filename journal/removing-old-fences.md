# A fence is removed within minutes, unless an older upload is still running

A *fence* is a record that stops an abandoned upload from committing. To remove one safely, its
range of keys must refuse every upload that began before it, which would also refuse healthy slow
uploads. So a fence goes only when the range already refuses idempotency keys of its age, and no
older upload has a checkpoint.

**Status:** decided in the first version. [Spans of dates](refusing-old-dates.md) have since
replaced the *horizons* here, which were the times before which a range refused keys or uploads.

## The problem

In [a long run under faults](soak-fails-on-growth.md), fences piled up by the thousand, though only
19 uploads had been abandoned with a checkpoint. They came in bursts. By our reading, a node that is
away, or comes back with an old disk, holds chunks of versions that have been collected. Nothing
says any more that their uploads committed, so each is fenced before it is deleted. A fence was then
kept for `retention`, which is a day.

## The options

| Option | Verdict |
|---|---|
| Leave it, since it levels off after a day | It would do so at 1.6 million keys, for this light load with these faults. A node that returns after an hour adds one for each chunk that it should have lost |
| Advance the existing day-long horizon sooner | That also ends the stored results of keys that applications chose |
| A short horizon, and a record that exempts each slow upload | Exact, but a new write on the path of uploads, and dead uploads would leak those records |
| **A horizon for fences alone, raised as they are removed** | One more comparison in `is_fenced`. Safety is as before: what a removed fence refused, the horizon refuses |

The only upload that can then be refused is one that has sent less than a block in a whole
`retry_window`. Its client has every byte, and sends it again. The range's record of its horizons
got a new format for this.

**Topic:** Failure, repair and collection. They had piled up for a day.
