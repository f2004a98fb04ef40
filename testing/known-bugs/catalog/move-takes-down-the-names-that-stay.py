"""A shard is added, and half of the root's range moves to it. The new shard is cut off just after the root has given
that half up. The other half, which never moves, is then served by nobody until the new shard is back.

Promise: while a shard has no majority, other shards' names are not affected (87).
Right: the names that stay in the root can be read.
The control cuts the new shard off a little later, when the move has ended. The keeper is let run in short steps,
which only makes the moment easy to hit.
"""

import asyncio
import signal
import time

from scene import (
    IS_CONTROL,
    code_of,
    dial,
    head,
    heads,
    is_ready,
    main,
    members_plan,
    need,
    put,
    start,
    until,
)


async def scene(farm):
    start(farm)
    link, names, keeper = await dial(farm), [f"{it}" for it in range(40)], farm.nodes["keeper-0"]
    for name in names:
        await put(link, name)
    others = farm.all()
    farm.add(members_plan(1))
    need(until(lambda: all(map(is_ready, farm.shard(1))), 20), "the new shard does not start")
    applying = asyncio.create_task(
        asyncio.to_thread(farm.run, "admin", "apply", "--no-wait", farm.dir)
    )
    # Reads wait only between the release of a range and the change of the map.
    deadline = time.monotonic() + 60
    while await code_of(head(link, names[0]), 0.3) == "OK":
        need(time.monotonic() < deadline, "no read has waited")
        keeper.signal(signal.SIGCONT)
        time.sleep(0.0005)
        keeper.signal(signal.SIGSTOP)
        time.sleep(0.01)
    if IS_CONTROL:
        keeper.signal(signal.SIGCONT)
        need(farm.run("admin", "apply", farm.dir).returncode == 0, "apply fails")
    farm.cut(farm.shard(1), others)
    keeper.signal(signal.SIGCONT)
    await asyncio.gather(applying, asyncio.sleep(20))
    served = (await heads(farm, names)).count("OK")
    farm.mend()
    need(
        until(lambda: farm.run("admin", "apply", farm.dir).returncode == 0, 60),
        "the move does not end",
    )
    need(set(await heads(farm, names)) == {"OK"}, "objects cannot be read after the move")
    farm.cut(farm.shard(1), others)
    staying = (await heads(farm, names)).count("OK")
    need(
        0 < staying < len(names) and served <= staying,
        f"the moment was missed: {served}, {staying}",
    )
    if served < staying:
        return f"20 s after only the new shard was cut off, {served} of the root's own {staying} names can be read"


main(scene)
