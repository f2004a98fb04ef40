# The pacer on sixteen machines whose gateways have narrow links

## The question

Does the pacer keep a real network's queue short at 95% of its ceiling, when that queue is a link's?

In [the earlier trials](the-reserve-on-sixteen-machines.md) the ceiling was the CPU of the tunnels that join the machines, and it moved with the CPU that
the hosts stole. A farm's ceiling is a link. So here each gateway's link is held to 1 Gbit/s, below what its tunnel can carry. The noise, the separate clocks and
the separate cores remain, which one machine cannot give. The same loads also run with no such limit, since the released pacer has not met that either.

**Topic:** Testing and measuring. Whether pacing holds where a link, and not CPU, is the ceiling.
