"""A shard on copies from while no keeper ran passes for sound, once the gateways have restarted.

With --control the gateways keep running, and the loss is noticed.
"""

import asyncio
import sys

from scene import main, need, start, until

SAVED = 20


async def scene(farm):
    start(farm, "copies")
    keepers, members = farm.all("keeper"), farm.shard(1)
    witnesses = [] if "--control" in sys.argv else farm.all("gateway")
    for node in keepers:
        node.kill()
    for node in members:
        node.snapshot()
    for number in range(SAVED):
        need(farm.run("cp", __file__, f"kh://media/{number}").returncode == 0, "a put fails")
    for node in witnesses + members:
        node.kill()
    for node in members:
        node.put_snapshot_back()
    for node in members + witnesses + keepers:
        node.start()
    # Whoever knows of the lost writes has time to say so.
    await asyncio.sleep(10)
    if until(lambda: farm.report()["healthy"], 20):
        listing = farm.run("ls", "-r", "kh://media")
        need(listing.returncode == 0, "the objects cannot be listed")
        if (left := len(listing.stdout.splitlines())) < SAVED:
            return f"the cluster is healthy, with {left} of {SAVED} saved objects"


main(scene)
