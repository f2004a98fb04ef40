"""The status is healthy while every copy of an object is damaged, until something reads them."""

import asyncio

from scene import code_of, damage, dial, get, main, need, new_key, set_up, start

TEXT = b"the bytes that will be damaged"


async def scene(farm):
    set_up(farm, "storage", scrub_pause="1h")
    start(farm, "three")
    link = await dial(farm, "gateway-0")
    await link.put({1: "media", 2: "a", 3: new_key()}, TEXT + bytes(20000))
    await asyncio.sleep(2)
    need(all(damage(it, TEXT) for it in farm.all("storage")), "a node has no copy")
    await asyncio.sleep(5)
    if farm.report()["healthy"] and await code_of(get(link, "a")) != "OK":
        return "the cluster was healthy, and a saved object cannot be read"


main(scene)
