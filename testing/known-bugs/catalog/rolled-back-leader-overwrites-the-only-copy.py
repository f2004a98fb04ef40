"""After a power cut, four members of five start on old copies, of which one is newer than the rest and is
elected. The fifth, which has every write, then joins. The three older ones take some seconds to catch up, so the
leader commits nothing for four election timeouts. It then overwrites the fifth's log: the only copy of 20 saved puts.

Promises: saved data is never lost (1), and a shard that lacks a confirmed write can be put right (132, 135).
Right: the fifth member's folder still has the puts, in its log or in kept/.
In the control the three have fast links, and catch up at once.
"""

# Takes about 50 s.

import asyncio
import os
import shutil
import time

from scene import (
    IS_CONTROL,
    copy_folders,
    dial,
    exchange_folders,
    heads,
    leader,
    main,
    need,
    new_key,
    put,
    shell,
    start,
    until,
)


async def scene(farm):
    start(farm, members=5, storage=5)
    (*old, latest), link, names = farm.shard(0), await dial(farm), [f"{it}" for it in range(20)]
    copy_folders(old[1:], "old")

    async def write(part):
        for number in range(200):
            metadata = {2: {1: "a", 2: os.urandom(1800).hex()}}
            await link.put({1: "media", 2: f"{part}/{number}", 3: new_key(), 5: metadata}, b"bytes")

    await asyncio.gather(*map(write, range(16)))
    copy_folders(old[:1], "old")
    for name in names:
        await put(link, name)
    time.sleep(1)
    farm.power_cut(farm.all())
    exchange_folders(old, "lost", "old")
    queues = [["dev", f"v{it.ip.split('.')[-1]}", "root"] for it in old[1:] if not IS_CONTROL]
    for queue in queues:
        shell(
            "tc", "qdisc", "add", *queue, "tbf", "rate", "12mbit", "burst", "32k", "latency", "50ms"
        )
    for node in old:
        shutil.rmtree(node.disk / "lost")
    for node in old + farm.all("storage"):
        node.start()
    need(leader(old), "the old copies elect nobody")
    latest.start()
    need(
        until(lambda: latest.metrics().get("catalog_has_leader"), 30),
        "the fifth member does not join",
    )
    time.sleep(12)
    for queue in queues:
        shell("tc", "qdisc", "del", *queue)
    # What the fifth member still has is shown by the override, with the four others empty.
    for node in farm.shard(0):
        node.kill()
    if any((latest.data / "kept").glob("log-*")):
        return None
    for node in old:
        node.wipe()
    for node in farm.all():
        node.start()
    time.sleep(3)
    for node in (latest, *old[:2]):
        (node.data / "proceed-without-proof").touch()
    has_stopped = lambda: "gone back in time" in str(farm.report())
    need(
        until(lambda: has_stopped() or farm.report()["healthy"], 60),
        "the shard neither serves nor stops",
    )
    if (codes := await heads(farm, names)) != ["OK"] * len(names):
        return f"the only member that had the 20 saved puts has lost them: stopped: {has_stopped()}; heads: {set(codes)}"


main(scene)
