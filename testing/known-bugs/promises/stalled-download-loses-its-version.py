"""A download that pauses for longer than `grace` fails, if its object has been replaced."""

import asyncio

from scene import Error, dial, main, new_key, start, until


async def scene(farm):
    start(farm, "three")
    link, body = await dial(farm, "gateway-0"), bytes(1 << 20)
    await link.put({1: "media", 2: "a", 3: new_key()}, body)
    async with link.open("get", {1: "media", 2: "a"}) as stream:
        await stream.until(lambda: stream.head is not None)
        await link.put({1: "media", 2: "a", 3: new_key()}, b"")

        def is_collected():
            return not any(it.metrics().get("storage_chunks", 1) for it in farm.all("storage"))

        await asyncio.to_thread(until, is_collected, 60)
        try:
            async for _ in stream.body(stream.head.get(5, 0)):
                pass
        except Error as error:
            return f"a download that had only paused ends with {error.code}"


main(scene)
