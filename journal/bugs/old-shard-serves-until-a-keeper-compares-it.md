# An old shard served until a keeper had compared it

**How it showed.** A shard's members were put on old copies, and the gateways restarted, while no keeper ran. The storage
nodes were up, with [the marks](old-shard-passes-once-its-witnesses-restart.md) of the later writes. The script printed
`4 of 10 saved objects are said not to exist`.

**Cause.** Only the keeper read those marks. A gateway knew only its own, so the same went for one that had kept running, but
had confirmed none of the lost writes.

**Fix.** Members get onto old folders only by restarting. So whenever a gateway connects to a member or finds a new term, it holds
back its requests for that shard, asks every storage node for the shard's marks, and sends those with its requests until one has
succeeded. The leader checks them as it does the gateway's own, before it reads or writes anything. Requests for the map do not wait.

The gateway waits for all failure domains but one, [as the keeper does](keeper-collects-by-an-old-shard.md), and 0.1 s more for
the last. After 3 s it goes on with fewer, but not before one node has answered since its start. It asks the others until they answer.

**Tests.** Without the fix, `p1_h_a_gateway_that_starts_hears_the_storage_nodes_before_it_believes_a_shard` and
`p1_h_a_gateway_that_has_confirmed_nothing_hears_the_storage_nodes_when_a_shard_restarts` printed
"a saved object is said not to exist". The script passed unchanged.

**Cost.** After an election or a member's start, a shard's requests wait for a round trip to the storage nodes. That takes 0.1 s if one is
paused or cut off, and 3 s, once, if two domains are down. A gateway that starts while every storage node is down serves only the cluster map
until one is up, where it used to answer heads and lists. Two messages have new fields, so nothing is compared until storage nodes,
members and gateways are all upgraded. Old folders still open.

**Attempt to break it.** With two of the three nodes that had the marks paused, the old copy was refused. With all three paused, 14 saved objects
were said not to exist until those resumed, which is [what is left](#what-is-left). No request failed while members restarted in turn under load, with none, one or two
storage nodes silent, and the longest took 3.2 s. A power cut of all members and storage nodes raised no false alarm, nor did an upgrade role by role in either order.
Gateways that started with every storage node dead still took an `admin apply` that replaced them, and then served. The two tests passed three times in three on busy cores.

## A pardon that was lost

The fix first made `p1_h_an_override_that_loses_an_earlier_one_begins_another_era` fail: the root stopped straight after its override.
Pardons are counted, so the marks that followed the lost one had the same number as the new one, and were held against it. A keeper would have
done the same. Now a mark has the date on which its reign or its pardon began, and a pardon voids those of its own number that are dated before it.
Within one history the dates never fall, so no clock can void the mark of a later write there. If the clock is behind at the
second pardon, another acceptance is needed, as before. A mark takes 7 bytes more.

## What is left

If every node that has a mark of a lost write is down, and another is up, the old copy serves after those 3 s, until one of them
returns. A gateway cannot tell that from a sound shard beside the same dead nodes. So it could only refuse both, and
then nothing could be read from the last storage node, nor deleted, after any restart of a gateway or a member.
`testing/known-bugs/promises/old-shard-serves-while-its-witnesses-are-down.py` is expected to fail.

**Topic:** In the catalog.
