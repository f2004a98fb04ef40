"""While a shard is full, the bytes of an upload that was abandoned are never reclaimed.

With --control the shard has room, and they go.
"""

import asyncio
import sys

from scene import dial, main, need, new_key, set_up, shell, start, until


def chunks(farm):
    return sum(it.metrics().get("storage_chunks", 1) for it in farm.all("storage"))


async def scene(farm):
    set_up(farm, "keeper", abandon_after="5s")
    start(farm, "three")
    gateway, link = farm.nodes["gateway-0"], await dial(farm, "gateway-0")
    await link.put({1: "media", 2: "a", 3: new_key()}, b"")
    for node in farm.all("keeper"):
        node.kill()
    farm.cut([gateway], farm.shard(0))
    upload = asyncio.create_task(link.put({1: "media", 2: "a", 3: new_key()}, bytes(100000)))
    need(await asyncio.to_thread(until, lambda: chunks(farm) == 3, 5), "no chunk is sealed")
    gateway.kill()
    upload.cancel()
    for node in [] if "--control" in sys.argv else farm.shard(0):
        shell("fallocate", "--length=1800M", node.disk / "filler")
    for node in farm.all("keeper"):
        node.start()
    if not until(lambda: chunks(farm) == 0, 45):
        need("full" in str(farm.report()["problems"]), "the shard is not full")
        return "an abandoned upload's bytes are there after nine times `abandon_after`"


main(scene)
