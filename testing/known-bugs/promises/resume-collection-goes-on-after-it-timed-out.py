"""A `resume-collection` that has timed out can still accept old copies that are started just after it.

With --control the gateways are not paused, so the keeper hears that the operator has given up.
"""

import asyncio
import signal
import sys

from scene import main, need, start, until

SAVED = 20


async def scene(farm):
    start(farm, "copies")
    members = farm.shard(1)
    gateways = [] if "--control" in sys.argv else farm.all("gateway")
    for node in members:
        node.snapshot()
    for number in range(SAVED):
        need(farm.run("cp", __file__, f"kh://media/{number}").returncode == 0, "a put fails")
    await asyncio.sleep(4)
    for node in members:
        node.kill()

    words = "admin", "resume-collection", "--timeout=2s"
    command = asyncio.create_task(asyncio.to_thread(farm.run, *words))
    await asyncio.sleep(1)
    for node in gateways:
        node.signal(signal.SIGSTOP)
    need((await command).returncode != 0, "the command succeeds without the shard")
    for node in members:
        node.put_snapshot_back()
        node.start()
    await asyncio.sleep(10)
    for node in gateways:
        node.signal(signal.SIGCONT)
    await asyncio.sleep(5)
    if until(lambda: farm.report()["healthy"], 15):
        listing = farm.run("ls", "-r", "kh://media")
        need(listing.returncode == 0, "the objects cannot be listed")
        if (left := len(listing.stdout.splitlines())) < SAVED:
            return f"the cluster is healthy, with {left} of {SAVED} saved objects"


main(scene)
