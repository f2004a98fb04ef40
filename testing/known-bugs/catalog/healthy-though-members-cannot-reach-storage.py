"""A shard's followers cannot reach the storage nodes of other machines, as when a firewall was not opened for the
notes. The cluster is healthy. The leader's machine is then stopped, and no write succeeds any more.

Promise: while it is healthy, it is safe to stop any one failure domain (95, 85).
Right: the cluster is not healthy, or puts succeed after the stop.
The control cuts nothing. With `--one`, all three members are cut off from one storage node, and another is stopped.
"""

# Takes about 60 s.

import sys
import time

from scene import IS_CONTROL, code_of, dial, leader, main, need, put, start, until


async def scene(farm):
    start(farm, gateways=2, keepers=2)
    members, storage = farm.shard(0), farm.all("storage")
    first = need(leader(members), "there is no leader")
    for node in members * (not IS_CONTROL):
        if "--one" in sys.argv:
            farm.cut([node], [storage[first.machine - 1]])
        elif node is not first:
            farm.cut([node], [it for it in storage if it.machine != node.machine])
    time.sleep(15)
    if until(lambda: not farm.report()["healthy"], 5):
        return print(farm.report()["problems"])
    print("warnings:", farm.report().get("warnings"))
    for node in farm.all():
        if node.machine == first.machine:
            node.kill()
    link, began = await dial(farm, f"gateway-{int(first.machine == 0)}"), time.monotonic()
    while time.monotonic() < began + 30:
        if await code_of(put(link, "a"), 5) == "OK":
            return None
        time.sleep(0.2)
    return f"it was healthy, and for 30 s after one machine stopped no put succeeds: {farm.report()['problems'][:3]}"


main(scene)
