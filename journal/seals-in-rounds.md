# Slow uploads seal in rounds, and a fast one keeps eight stripes in flight

A coded upload that has lasted 3 s, at under 1 MB/s, seals a chunk only at the next tenth of a second by the wall clock. Those of one round share their
syncs and their commit, which saves about 4% of `farm-mix`. A fast upload has eight stripes on their way to storage, where it had four.

**Status:** the eight stripes are in force. The rounds are replaced by [seals that linger on the storage nodes](lingering-seals.md).

## The problem

The farm's slow puts alone ended 97 times a second. That was 570 seals, 1,013 syncs on storage nodes and 295 in the catalog, so almost nothing was shared.

## The figures

`farm-mix`, in CPU s/GB, with the data in memory. The two ran at the same time, on eight cores each of a machine of 32. Neither sent a last stripe with its seal,
so the gain over that is not measured.

| | All servers | Storage | Catalog |
|---|---|---|---|
| Each seal at once | 8.50, 7.56, 8.35 | 3.47, 2.48, 2.63 | 1.54, 1.61, 1.85 |
| **Rounds of 100 ms** | 8.12, 7.27, 8.07 | 3.11, 2.35, 2.43 | 1.48, 1.48, 1.75 |

The generator was short of cores there, so its p99 says nothing. In two runs on twelve cores of a busy machine, a small put's was 8.4 and 6.5 ms with rounds,
and 6.0 and 8.1 without. A slow upload ends 50 ms later on average. On a disk, where a sync costs more, it has not been timed.

A round of each gateway's own would share little in a large cluster, where a node gets one seal from each. So all go by the wall clock. A gateway whose clock is off
only shares less. An earlier prototype had storage nodes sync in rounds, which delayed every large put.

## What is left of `farm-mix`

A gateway's time is spread thinly: the cipher has 8%, the checksums 5%, copies 6%, waking and switching threads 15%, and no function of ours has 1%. It wrote
to sockets 7,100 times a second, and 2,800 of those writes had 2 KiB or less.

## Eight stripes

An append of copies has up to 64 blocks, and one of a cell 16. So four appends in flight were a quarter as much for a coded chunk, and a lone upload waited for their answers.

| One put of 256 MiB, MB/s | 32 quiet cores | Twelve of a busy machine | Twelve that builds shared |
|---|---|---|---|
| Four stripes | 680, 712, 669 | 638, 546, 573 | 233, 230, 289 |
| **Eight** | | 676, 532, 575 | 359, 358, 472 |
| Four, and a window of 4 MiB for the client | | | 321, 304, 369 |
| Eight, and that window | 929, 892, 908 | 710, 721, 697 | 273, 423, 400 |

So eight alone help only where storage is slow to answer. Elsewhere the client's window of 2 MiB binds next, and both together give a quarter to a third more. That window was
not widened: each fast upload would hold more, and what it costs small operations has not been measured. It is `XSW=256` in [the patch](patches/bulk-switches.patch).

Thirty-two puts at once gained nothing from either. The stripes come from the same pool as before, so a gateway's bound is unchanged.

**Topic:** Speed. Each slow upload paid for thirteen syncs of its own.
