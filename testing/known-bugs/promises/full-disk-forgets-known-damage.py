"""Storage nodes whose disks are full cannot record all the damage that they have found. After a
restart, objects that were known to be lost no longer count against the cluster's health.

With --control the disks have room, and all are remembered.
"""

import asyncio
import sys
import time

from scene import (
    code_of,
    damage,
    dial,
    fill_disk,
    get,
    main,
    need,
    new_key,
    set_up,
    start,
    until,
)

TEXT, SAVED = b"the bytes that will be damaged", 600


async def scene(farm):
    set_up(farm, "storage", scrub_pause="1h")
    start(farm, "three")
    link, storage = await dial(farm, "gateway-0"), farm.all("storage")
    for number in range(SAVED):
        await link.put({1: "media", 2: str(number), 3: new_key()}, TEXT + bytes(5000))
    await asyncio.sleep(2)
    for node in storage:
        need(damage(node, TEXT) >= SAVED, "a node lacks some copies")
        if "--control" not in sys.argv:
            fill_disk(node)
    reads = await asyncio.gather(*(code_of(get(link, str(n)), 60) for n in range(SAVED)))
    need("OK" not in reads, "a damaged object can be read")
    need(until(lambda: farm.report().get("lost_chunks") == SAVED, 30), "the loss is not known")
    await asyncio.sleep(2)
    for node in storage:
        node.kill()
    for node in storage:
        (node.disk / "filler").unlink(missing_ok=True)
        node.start()

    # Until the audit has ended, the report still has the last one's list.
    until(lambda: farm.report().get("lost_chunks", SAVED) < SAVED, 20)

    deadline = time.monotonic() + 60
    while not (report := farm.report())["healthy"]:
        need(time.monotonic() < deadline, "the cluster does not become healthy")
        # An earlier connection has answered no pings during the waits.
        link = await dial(farm, "gateway-0")
        for it in report.get("lost_objects", []):
            await link.call("delete", {1: "media", 2: it["name"], 3: new_key()})
        await asyncio.sleep(1)
    if left := len(farm.run("ls", "-r", "kh://media").stdout.splitlines()):
        return f"the cluster is healthy with {left} objects that it had known to be lost"


main(scene)
