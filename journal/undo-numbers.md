# An undo draws a number, and later versions carry it

An undo of a prefix draws a number in the root shard, and has it copied to every range before it reads its first page. Each new version is stored with its range's
latest number. The undo spares the names whose latest has its number or a higher one.

**Status:** in force. It replaces the comparison of dates on later pages, in [two](bugs/undo-replaces-a-newer-write.md) [fixes](bugs/undo-takes-a-fast-clock-for-a-later-write.md).

## The problem

Until an undo has listed a name, nothing but dates showed that the name was written after the undo began. Through a gateway whose clock was 20 s ahead, it replaced such a write.

## The options

| | A write costs | An undo costs | |
|---|---|---|---|
| Correct the dates by other clocks | Nothing | Nothing | Built earlier, and it skipped up to 449 of 3,000 names. A version does not say whose clock dated it. |
| Use the stamps that records have | Nothing | A read of each range | A stamp is a whole tick wide, so it spares the mistake just before the undo, or misses a write just after. |
| Number every commit in its range | One more key, which is hot | A read of each range, and a number for each in every request | Not built. |
| **Number the undos** | A field of the state that it reads anyway, and a few bytes once the bucket has had an undo | One commit in the root, and one in each range | Chosen. One number does for all ranges, and [terms](terms.md) already follow moves and splits. |

Two undos that draw at once may share a number. Each read the count after it began, so no version from before either has it. A restore keeps the versions' numbers and
not the count, so numbers go on from the restore's origin.

## What is left

Between a program's call and the moment when the first request has reached every range, no shard knows of the undo. For that time the first page's clock is still used.
A dry run, and the undo of one name, draw no number.
