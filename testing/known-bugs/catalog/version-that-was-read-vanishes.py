"""The members lose their links to the storage nodes. A put commits, and is read, though it has no note and its
writer has no answer. After a power cut the shard starts on old copies. It serves the version before, and is healthy.

Promise: once anyone has seen a version, nobody later sees an older one (49).
Right: the new version is not read until it has its notes, or it is read afterwards too, or the later read fails.
The control cuts no link.
"""

import asyncio

from scene import (
    IS_CONTROL,
    Error,
    code_of,
    copy_folders,
    dial,
    exchange_folders,
    main,
    put,
    start,
    until,
)


async def read(farm, within):
    try:
        return await asyncio.wait_for((await dial(farm)).get({1: "media", 2: "a"}), within)
    except (Error, TimeoutError) as error:
        return getattr(error, "code", "Timeout")


async def scene(farm):
    start(farm)
    members, link = farm.shard(0), await dial(farm)
    await put(link, "a", b"old")
    farm.nodes["keeper-0"].kill()
    await asyncio.sleep(2)
    copy_folders(members, "old")
    if not IS_CONTROL:
        farm.cut(members, farm.all("storage"))
    answer = await code_of(put(link, "a", b"new"), 1)
    before = await read(farm, 2)
    farm.power_cut(farm.all())
    farm.mend()
    exchange_folders(members, "latest", "old")
    for node in farm.all():
        node.start()
    is_healthy = bool(until(lambda: farm.report()["healthy"], 30))
    after = await read(farm, 10)
    print(f"the put: {answer}; the gets: {before}, {after}")
    if (before, after) == (b"new", b"old"):
        return f"a get gave the new version, and a later one gives the old; healthy: {is_healthy}"


main(scene)
