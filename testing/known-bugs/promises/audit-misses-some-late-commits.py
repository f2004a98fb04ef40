"""An upload commits a chunk that was lost before the last audit, and the cluster stays healthy.

The audit waits for the uploads that the map's gateways have under way, and misses these:

    (no option)  another attempt with the same key holds the upload's checkpoint
    --removed    the upload's gateway was removed while it was cut off, and still runs

With --control there is no other attempt, so the upload's own checkpoint names the chunk.
"""

import asyncio
import os
import sys

from scene import dial, main, need, new_key, shell, start, until
from wire import BLOCK, NOTE, Fixed, crc64, encode

CHUNK = 32 << 20


def chunk_counts(farm):
    return {it: it.metrics().get("storage_chunks", 0) for it in farm.all("storage")}


async def holders_after(farm, sealing):
    before = chunk_counts(farm)
    await sealing
    await asyncio.sleep(1)
    holders = {it for it, count in chunk_counts(farm).items() if count > before[it]}
    need(len(holders) == 3, "the chunk is not sealed")
    return holders


async def lose_disks(farm, holders):
    for node in holders:
        node.kill()
    for node in holders:
        node.wipe()
        node.start()
    await asyncio.to_thread(until, lambda: farm.report()["healthy"], 20)


async def beside_another_attempt(farm, link, request, stream):
    data = os.urandom(CHUNK)
    await stream.send(data, 1, 0, BLOCK)
    async with link.open("put", request) as other:

        async def take_checkpoint():
            await other.send(data, 1, 0, BLOCK)
            link.frame(NOTE, other.number, encode({1: BLOCK}))
            await other.until(lambda: other.note)

        named = set() if "--control" in sys.argv else await holders_after(farm, take_checkpoint())
        holders = await holders_after(farm, stream.send(data, 1, BLOCK, CHUNK))
        need(holders != named, "both attempts have chosen the same nodes")
        await lose_disks(farm, holders)
    stream.end({1: CHUNK, 2: Fixed(crc64(data))})


async def behind_a_cut(farm, stream):
    data, gateway = os.urandom(BLOCK), farm.nodes["gateway-0"]
    await asyncio.sleep(1)
    farm.cut([gateway], farm.all("catalog"))

    async def finish():
        await stream.send(data, 1, 0, BLOCK)
        stream.end({1: BLOCK, 2: Fixed(crc64(data))})

    holders = await holders_after(farm, finish())
    farm.generate(without=[gateway])
    shell(*farm.command("admin", "apply", "--no-wait", farm.dir))
    await lose_disks(farm, holders)
    farm.mend()


async def scene(farm):
    start(farm, "copies")
    link = await dial(farm, "gateway-0")
    request = {1: "media", 2: "late", 3: new_key(), 7: Fixed(1)}
    async with link.open("put", request) as stream:
        if "--removed" in sys.argv:
            await behind_a_cut(farm, stream)
        else:
            await beside_another_attempt(farm, link, request, stream)
        await asyncio.wait_for(stream.answer(), 20)
    read = farm.run("cp", "kh://media/late", farm.root / "out", "--timeout=5s")
    if read.returncode != 0 and farm.report()["healthy"]:
        return "the cluster is healthy, and a saved object cannot be read"


main(scene)
