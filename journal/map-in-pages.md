# The cluster map is kept in pages, and followed by its changes

The map's long lists are pages of 64 items, in the root shard and in each process. A change writes the pages that differ, and nodes
fetch only the items that do. What a node works out from the map is redone only for those items.

**Status:** in force. It changes how [the map's three parts](parts-of-the-map.md) are stored, and not how they are encoded in a backup.

## The problem

A delta was small, but it was a delta of bytes. To apply one, each node encoded its whole map and decoded the result, on the threads that serve. That took a
storage node 48 ms with the map of 4,000 disks, and 260 ms with that of 20,000. At a change a second, a small get's p99 went from 1.4 ms to between 9 and 39.
A gateway also weighed every group again, on the path of its next request, and each change wrote the whole map to the root's log.

## The options

| | |
|---|---|
| The same work on a thread that serves nobody | It hides the pause where there is a spare core. Ten thousand nodes still spend 20 minutes of CPU on each change. |
| Pages of 256, which nodes fetch whole | A disk's 150 groups are scattered over as many pages. That is 1.5 MB and several milliseconds for each node. |
| Deltas by item, and the whole map written at every 64th change | No rows to manage, but an entry of 9 MB in the root's log now and then. |
| **Pages to store, and deltas by item to follow** | Chosen. |

Quotas, limits, rules and revocations are such lists too, so a change to one tenant's writes one page. They stay in the map because a gateway must never have new routes with old revocations.

A stored map from before needs no migration. It is the case in which the row of the rest has the lists, and there are no pages.

**The lottery** had a table of every group's weight, which any disk's fullness changes. It now draws a group and weighs that one, and keeps it with that chance. The weight that
counts as certain comes from a sample of 256 groups. Only a cluster that is nearly full has all its groups weighed.

## What a large map showed

`bench/fill/growth.py map` makes a map of 10,000 disks, 220,000 groups and 10,000 quotas, in 6 MB. Its first run gave no figure for a change, and a p99 of 73 ms beside
changes against 10 without. The gateway was busy with something else. Every 30 s it asks storage nodes to vouch for it, and it sorted all their domains again at each answer. With
10,000 that outlasts the time for the questions. It now counts as answers come, and asks each domain in turn, so half of the domains are enough. The stand-ins' certificates were
also refused in that run, so the gateway kept dialling them.

A gateway's patrol was made to skip maps whose revocations were those of the last that it had seen. That was wrong: other tasks adopt maps too, so a token that was revoked and
reinstated between two patrols stayed refused.

## What it leaves

Every node still holds the whole map, and reads all of it at its start. A storage node needs only its own groups.

**Topic:** The catalog. A change of the map costs what it changes.
