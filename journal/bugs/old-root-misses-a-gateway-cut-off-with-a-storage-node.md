# A gateway that was cut off with a storage node went on using a forgotten shard

It was what was left of [a wider bug](old-root-passes-if-storage-is-as-old.md).

**How it showed.** The root and all storage nodes but one were put on copies from before a shard was added, and the root
was overridden. A gateway that was cut off together with that one node then confirmed 10 puts which could not be read.

**Cause.** An override ended once most storage nodes had the new era, but a gateway was content with the word of any one.
For a read it asked nobody.

**Fix.** A gateway believes a shard that the root could forget only once its era has been *vouched for*, by somebody who was asked after
the request began. That is the root, or while the root is silent, the storage nodes of all failure domains but one. An override
ends only once nodes in two domains have the new era, so one of those would be asked. No clock and no sync is needed. The question
travels beside the request, and one answer does for all that wait. The root's own ranges need none, nor do those that are as in the first map.

That stopped other shards in an ordinary outage of the root. Since [a later fix](vouching-stops-other-shards-in-a-root-outage.md), half of each set of storage nodes
that the cluster has had may vouch as well. Half of the present nodes would not do, since a later map may have many that the copy lacks.

Two more ways to the same loss were found by reading, and closed. Neither has a test.

- A node's era now counts only if it is the very one in question. So it does not matter if a wrong clock has made the new era lower than a lost one.
- A gateway took up a new era before it had fetched the map that goes with it. If it was cut off in between, it named the new era to the forgotten shard.

**Tests.** Without the fix, `p1_h_a_forgotten_shard_is_not_believed_by_a_gateway_that_is_cut_off_with_a_storage_node` printed "a shard that the root has
forgotten serves puts and reads", 18 of 32 each. `p4_a_a_shard_that_was_added_serves_without_the_root_and_one_failure_domain` guards what must still work.
Both passed 21 times in 21, seven of them on two busy cores. The script passed unchanged, and has been deleted. The simulator's gateways follow no eras, so it does not run this check.

In the audit's fault `override-beside-a-cut-off-storage-node`, 27 later puts were lost without the fix, and none with it. In both runs promise 131 was broken:
the shard that had given the keys away did not serve what the old map says it has.

**Cost.** It falls on the ranges outside the root shard that have been moved, split or restored. Each gateway that is using them keeps one more read of the root
under way, for which their requests wait. If the root falls silent they wait up to 40 ms, once, and from then on every storage node is asked in its place. While the root
is down they fail, reads too, if storage nodes in two domains are also down, or have restarted since, and those are more than half of one of the sets. An override also waits if all the storage nodes that answer are in one domain.
Storage nodes must be upgraded before gateways. No stored format changed with this fix.

These are release builds in turn, three runs each, with objects of 4 KiB and half of the names on an added shard. The machine was very busy with other work.

| | Before | After |
|---|---|---|
| Puts a second, 128 streams | 13,420, 10,459, 11,958 | 10,210, 9,128, 12,357 |
| Gets a second, 128 streams | 42,117, 34,958, 37,598 | 36,262, 33,844, 46,063 |
| Median put, one stream, ms | 4.01, 4.25, 3.10 | 3.98, 3.58, 3.97 |
| Median get, one stream, ms | 0.61, 0.62, 0.48 | 0.69, 0.82, 0.61 |

**Attempt to break it.** It found two bugs: [other shards stopped](vouching-stops-other-shards-in-a-root-outage.md) when the root lost two machines, and
[storage nodes vouched for an era that had ended](storage-vouches-for-an-era-that-has-ended.md). The rest held. A gateway was cut off with two of five storage nodes, and had uploads open across the override.
None of those was confirmed, where the old program confirmed 7. It served nothing afterwards either, when it reached the other three, or when those restarted out of the root's reach.
With the root and one machine down, 4,176 puts and gets in a minute all succeeded, and so did those beside two frozen storage disks. An override ended in 2 s with one of three storage nodes dead.
With the root paused, the added shard served at each step of an upgrade in the right order. With the gateways upgraded first it did not, until the storage nodes were.

## What is left

The two sets of nodes need not meet if those that end the override are not in the gateway's map, or are drained or in one domain by it. Nor need they, since the later fix,
if they are most of the nodes only by a map that the gateway's does not descend from. Either takes a change of the
storage nodes since the copy. The likeliest is that an operator replaces or drains nodes which seem lost, and are only cut off with the gateway:
`testing/known-bugs/promises/old-root-misses-a-gateway-cut-off-with-replaced-storage.py`.

No fix closes this and keeps promise 87, that an outage of one shard does not affect the names of the others. Let a gateway, the added shard and all
storage nodes be cut off from the rest. On their side, that is exactly an outage of the root, so they must go on confirming. On the other side,
every disk is as in a cluster that never grew and has lost its storage nodes, so the override must end once those are replaced. No message passes between the two.
If some storage nodes stay with the root, the same holds for as long as a gateway is to bear the loss of that many while the root is down.

A lease from the root would close it, by giving that promise up: every outage of the root that outlasted the lease would stop the other shards. It has not been built.

**Topic:** In the catalog.
