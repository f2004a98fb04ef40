"""A shard on old copies denies saved objects while no keeper runs, though the storage nodes are up
and have the marks of those writes.

With --control the gateways keep running, and have the shard refuse clients.
"""

import asyncio
import sys

from scene import main, need, start, until

SAVED = 10


async def scene(farm):
    start(farm, "copies")
    members = farm.shard(1)
    gateways = [] if "--control" in sys.argv else farm.all("gateway")
    for node in farm.all("keeper"):
        node.kill()
    for node in members:
        node.snapshot()
    names = [f"kh://media/{number}/saved" for number in range(SAVED)]
    need(all(farm.run("cp", __file__, it).returncode == 0 for it in names), "a put fails")
    for node in gateways + members:
        node.kill()
    for node in members:
        node.put_snapshot_back()
    for node in members + gateways:
        node.start()

    def codes():
        return [farm.run("stat", it, "--timeout=1s").returncode for it in names]

    # Whoever knows of the lost writes has time to say so.
    await asyncio.sleep(5)
    until(lambda: set(codes()) <= {0, 3}, 15)
    if missing := codes().count(3):
        return f"{missing} of {SAVED} saved objects are said not to exist"


main(scene)
