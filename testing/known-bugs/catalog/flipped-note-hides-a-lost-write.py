"""A put is confirmed by the notes of two storage nodes, while the third is down. After a power cut the shard
starts on old copies that lack only that put. One of the two nodes is away, and the other has a flipped bit in its
later file of notes. The shard serves the old version. When the node returns, the cluster is healthy.

Promises: a shard that lacks a confirmed write serves nobody (132), and a read is never stale (1, 5).
Right: the new version is read, or the read fails.
The control flips no bit.
"""

import asyncio

from scene import (
    IS_CONTROL,
    Error,
    copy_folders,
    dial,
    exchange_folders,
    main,
    need,
    new_key,
    put,
    start,
    until,
)

NAME, SIGN = "a", b"type/to-look-for"


async def read(farm):
    try:
        return await asyncio.wait_for((await dial(farm)).get({1: "media", 2: NAME}), 15)
    except (Error, TimeoutError) as error:
        return getattr(error, "code", "Timeout")


async def scene(farm):
    start(farm)
    members, (flipped, away, down), link = farm.shard(0), farm.all("storage"), await dial(farm)
    await put(link, NAME, b"old")
    farm.nodes["keeper-0"].kill()
    await asyncio.sleep(4)
    down.kill()
    copy_folders(members, "old")
    await link.put({1: "media", 2: NAME, 3: new_key(), 5: {1: SIGN}}, b"new")
    farm.power_cut(farm.all())
    exchange_folders(members, "latest", "old")
    files = [it for it in flipped.data.glob("notes-*") if SIGN in it.read_bytes()]
    later = need(files, "no note has the put")[0]
    if not IS_CONTROL:
        content = bytearray(later.read_bytes())
        content[content.index(SIGN)] ^= 1
        later.write_bytes(content)
    for node in farm.all():
        if node is not away:
            node.start()
    await asyncio.sleep(3)
    before = await read(farm)
    away.start()
    is_healthy = bool(until(lambda: farm.report()["healthy"], 30))
    after = await read(farm)
    print(before, after, farm.report().get("warnings"))
    if b"old" in (before, after):
        return f"a get gives {before}, and {after} once every node is back; healthy: {is_healthy}"


main(scene)
