"""A shard on old copies passes for sound, if the other shards and the storage nodes are put on copies
as old, and the gateways have restarted.

With --control the root keeps its disks, and the loss is noticed.
"""

import asyncio
import sys

from scene import main, need, start, until

SAVED = 20


async def scene(farm):
    start(farm, "copies")
    keepers, members = (
        farm.all("keeper"),
        farm.shard(1) if "--control" in sys.argv else farm.all("catalog"),
    )
    witnesses = farm.all("gateway")
    storage = farm.all("storage")
    for number in range(SAVED):
        need(farm.run("cp", __file__, f"kh://media/{number}").returncode == 0, "a put fails")
    for node in keepers:
        node.kill()
    # The copies are taken one by one, so the last notes must have arrived.
    await asyncio.sleep(2)
    for node in members + storage:
        node.snapshot()
    for number in range(SAVED):
        need(farm.run("rm", f"kh://media/{number}").returncode == 0, "a delete fails")
    for node in witnesses + members + storage:
        node.kill()
    for node in members + storage:
        node.put_snapshot_back()
    for node in members + storage + witnesses + keepers:
        node.start()
    # Whoever knows of the lost writes has time to say so.
    await asyncio.sleep(10)
    if until(lambda: farm.report()["healthy"], 20):
        listing = farm.run("ls", "-r", "kh://media")
        need(listing.returncode == 0, "the objects cannot be listed")
        if back := len(listing.stdout.splitlines()):
            return f"the cluster is healthy, and {back} of {SAVED} deleted objects are back"


main(scene)
