"""Uploads that a gateway has admitted end as `Busy` once a storage node's table of open chunks is
full, though they have only paused.

With --control the storage nodes have a larger budget, and all are saved.
"""

import asyncio
import sys
from collections import Counter

from scene import code_of, dial, main, new_key, set_up, start
from wire import BLOCK, Fixed, crc64

CONNECTIONS, STREAMS, BODY = 160, 100, bytes(BLOCK + 1)


async def upload(link, name, all_have_paused):
    async with link.open("put", {1: "media", 2: name, 3: new_key(), 7: Fixed(0)}) as stream:
        await stream.send(BODY, 0, 0, BLOCK)
        await all_have_paused.wait()
        await asyncio.sleep(5)
        await stream.send(BODY, 0, BLOCK, len(BODY))
        stream.end({1: len(BODY), 2: Fixed(crc64(BODY))})
        await stream.answer()


async def scene(farm):
    memory = "256MiB" if "--control" in sys.argv else "32MiB"
    set_up(farm, "storage", node={"threads": 2, "memory": memory})
    set_up(farm, "gateway", node={"threads": 2, "memory": "512MiB"})
    start(farm, "three")
    links = [await dial(farm, f"gateway-{number % 3}") for number in range(CONNECTIONS)]
    barrier = asyncio.Barrier(CONNECTIONS * STREAMS)
    uploads = [upload(links[n % CONNECTIONS], str(n), barrier) for n in range(barrier.parties)]
    codes = Counter(await asyncio.gather(*(code_of(it, 120) for it in uploads)))
    print(codes)
    if codes["Busy"]:
        return f"{codes['Busy']} of {barrier.parties} uploads that had only paused ended as Busy"


main(scene)
