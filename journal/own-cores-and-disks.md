# Do the shorter waits hold when each node has a machine of its own?

This is about [work that has not landed](unlanded-speed-work.md).

On one machine, every node shares the cores, the disk and a network with no delay. So such a run cannot show whether
the gains for small operations survive a real round trip, or whether the short timeouts cause needless elections there.

Sixteen machines answer that: three for clients, three gateways, seven storage nodes, and three for the catalog.
`ef32bf44` and this build take turns on them, and a leader, a gateway and a storage machine lose power at peak load.

The same machines then answer what the large runs left open: does the checker pass when every server loses power under the farm's load?

## The answer

Its table was on a page that did not land. The timeouts hold: each of the six runs had three new leaders, all at a leader's power cut.
That fault's worst wait fell to 0.38 of what it was, and is now close to that of a fault which needs no election. A gateway's fell only to 0.7. Two gateways
then have more load than their network carries, which may be why.

The gains without faults are smaller than on one machine, since a round trip of 5 ms or more is most of each wait. An earlier single pair, on other machines and with
an untuned `195dfb0a`, gave p99s of 362 and 383 ms for the old build, and 116 and 121 for the new. There the gateway's fault was worse in the new build: 640 ms against 580.

The checker passes through the power cut of all. [The p99 is slow to return.](the-whole-farm.md#why-the-power-cut-still-misses-its-5-s)

**Topic:** Testing and measuring. Old and new builds in turn, on sixteen machines.
