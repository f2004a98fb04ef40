"""A retry with a key that an application chose undoes a later write, once `retention` has passed."""

import asyncio
import time

from scene import dial, main, new_key, start


async def scene(farm):
    farm.settings = farm.settings | {"keeper": farm.settings["keeper"] | {"retention": "5s"}}
    start(farm, "three")
    link, request = await dial(farm, "gateway-0"), {1: "media", 2: "a", 3: new_key(dated=False)}
    await link.put(request, b"first")
    await link.put(request | {3: new_key(dated=False)}, b"later")
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        await link.put(request, b"first")
        if await link.get({1: "media", 2: "a"}) != b"later":
            return "a retry has been applied again, over a later write"
        await asyncio.sleep(1)


main(scene)
