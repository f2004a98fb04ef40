# A storage node answers for its status on threads of their own

The keeper's request for a node's status is also its heartbeat, so it must not wait behind work on
the disk. It has threads of its own. A node whose disk has stopped now says so itself.

**Status:** decided in the first version, and still in force.

## A busy node seemed dead

With 6,144 busy streams, and no fault, the keeper called storage nodes down seven times in two and a
half minutes. The fault suite replaces a node that has been down for 3 s (`dead_after`), so their
groups moved. A new node was still not added after three minutes: the count of moving groups went
back to over 30 three times.

Our first guess was a lock held across a sync. None is. A status needs no disk, but it took one of
the node's 16 threads for background work. The keeper sent up to 32 deletions at once, each of which
waited for the last to sync, and every move added to that queue.

## The fix

A status now has threads of its own. That alone would have lost something which had worked by
accident: a disk that stops for good used to fill those threads, and so get its node replaced. So a
node now calls itself failing when all 16 are taken and none has started anything for 20 s. With the
same seed no node was wrongly called down in the three minutes that we watched, and the new one was
added in 251 s.

**Topic:** Failure, repair and collection. Busy nodes had been taken for dead.
