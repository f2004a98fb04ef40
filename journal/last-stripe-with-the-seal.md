# A coded chunk's last stripe travels with its seals

Most of the farm's slow uploads are one stripe, so each sent six appends and then six seals with no bytes. They are now six requests.
That saves the gateway and the storage nodes about 8% of a slow upload's CPU.

**Status:** in force, with [wider conditions](lingering-seals.md).

## The figures

The farm's slow puts alone, at 108 MB/s, with both programs running at the same time on a busy machine. The catalog's work is the same in
both, so it shows how much of a difference is chance.

| CPU s/GB: gateway; storage; catalog | Apart | Together | Over the catalog's: gateway; storage |
|---|---|---|---|
| First run | 5.74; 9.72; 3.81 | 5.40; 9.33; 3.84 | 0.93; 0.95 |
| Second run | 6.25; 7.59; 3.86 | 6.01; 7.57; 4.24 | 0.88; 0.91 |

Without that correction the second run gained nothing in all.

## What it costs

A stripe's memory is held until the sync, and not only until the append is answered. A spinning disk syncs twice a second, so the pool of
stripes would run dry there. It is therefore done only if every node's seals have lately taken under 20 ms, and no append is under way.

A prototype sent the cells only with the first try of the seal. But a try ends as soon as two nodes have refused its epoch, which
cancels the others halfway. So every try carries them.

**Rounds on the storage nodes were not built.** In a prototype, rounds of 50 ms gave 10.2, 11.9 and 9.7 s/GB against 10.6, 11.2 and 10.8, in memory. It has not been timed on a disk.

**Topic:** Speed. Half of a slow upload's requests to storage had no bytes.
