"""A small object whose body pauses on its way is sent to the spinning disks. If those are full it is
refused, although the solid-state disks are empty.

`keelhaul cp -r` meets this with no pause of its own, for some files of 20 to 250 KB.
"""

import asyncio

from scene import code_of, dial, fill_disk, main, need, new_key, put, start

# isort: split
from farm import Node
from wire import BLOCK, Connection, Fixed, crc64

SPINNING = {f"storage-{3 + machine}": machine for machine in range(3)}
BODY = bytes(2 * BLOCK)


async def put_in_halves(link: Connection) -> None:
    request = {1: "media", 2: "halves", 3: new_key(), 6: len(BODY), 7: Fixed(1)}
    async with link.open("put", request) as stream:
        await stream.send(BODY, 1, 0, BLOCK)
        await asyncio.sleep(0.2)
        await stream.send(BODY, 1, BLOCK, len(BODY))
        if stream.closed is None:
            stream.end({1: len(BODY), 2: Fixed(crc64(BODY))})
        await stream.answer()


async def scene(farm):
    entry = Node.entry
    Node.entry = lambda it: entry(it) | ({"class": "hdd"} if it.name in SPINNING else {})
    plan = farm.lay_out("three") | SPINNING
    farm.lay_out = lambda _: plan
    start(farm, "three")
    for name in SPINNING:
        fill_disk(farm.nodes[name])
    # The gateways learn of the groups for small objects, and the nodes that they are full.
    await asyncio.sleep(5)
    link = await dial(farm, "gateway-0")
    need(await code_of(put(link, "whole"), 30) == "OK", "a put that arrives whole fails")
    code = await code_of(put_in_halves(link), 30)
    if code != "OK":
        return f"a put of 32 KiB ends with {code}, while the solid-state disks are empty"


main(scene)
