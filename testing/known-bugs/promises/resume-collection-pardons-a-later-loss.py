"""`admin resume-collection` accepts a loss that comes after it, if the keepers stop before they have acted on it.

With --control the command is left out, and the loss is noticed.
"""

import asyncio
import sys

from scene import main, need, start, until


async def scene(farm):
    start(farm, "copies")
    keepers, members = farm.all("keeper"), farm.shard(1)
    if "--control" not in sys.argv:
        need(farm.run("admin", "resume-collection").returncode == 0, "the command fails")
    for node in keepers:
        node.kill()
    for node in members:
        node.snapshot()
    for number in range(20):
        need(farm.run("cp", __file__, f"kh://media/{number}").returncode == 0, "a put fails")
    await asyncio.sleep(4)
    for node in members:
        node.kill()
    for node in members:
        node.put_snapshot_back()
    for node in members + keepers:
        node.start()
    if until(lambda: farm.report()["healthy"], 15):
        left = len(farm.run("ls", "-r", "kh://media").stdout.splitlines())
        if left < 20:
            return f"the cluster is healthy, with {left} of 20 saved objects"


main(scene)
