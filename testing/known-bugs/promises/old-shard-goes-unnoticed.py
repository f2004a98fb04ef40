"""A shard is put back on copies that were made while no keeper ran, and the cluster is healthy without its later writes.

With --control the keepers run throughout, and notice.
"""

import asyncio
import sys

from scene import code_of, dial, get, main, need, put, start, until


async def scene(farm):
    start(farm, "copies")
    keepers, members = [] if "--control" in sys.argv else farm.all("keeper"), farm.shard(1)
    for node in keepers:
        node.kill()
    for node in members:
        node.snapshot()
    link, names = await dial(farm, "gateway-0"), [f"name-{n}" for n in range(20)]
    for name in names:
        need(await code_of(put(link, name), 30) == "OK", "a put fails")
    await asyncio.sleep(5)
    for node in members:
        node.kill()
    for node in members:
        node.put_snapshot_back()
    for node in members + keepers:
        node.start()
    is_healthy = until(lambda: farm.report()["healthy"], 30)
    link = await dial(farm, "gateway-0")
    lost = [await code_of(get(link, it)) for it in names].count("NotFound")
    print(f"{lost} of 20 saved objects are gone; the problems are {farm.report()['problems']}")
    if lost and is_healthy:
        return (
            f"the cluster is healthy, though a shard has gone back and lacks {lost} saved objects"
        )


main(scene)
