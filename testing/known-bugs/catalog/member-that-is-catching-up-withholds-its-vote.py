"""A member of three is stopped cleanly, and started again. While it catches up, the leader's machine dies. The two
members that run have sound disks, and one of them has every write, but they never elect a leader.

Promises: a shard of three serves with one member down (91), and after a clean stop a member knows that its disk
is current, and waits for only a second (operate/catalog). The reason that a member gives is true (103).
Right: the shard serves again within seconds.
The control lets the member catch up first. A slow link only makes the time of catching up easy to hit.
"""

import asyncio
import os
import signal
import time

from scene import (
    IS_CONTROL,
    dial,
    heads,
    is_ready,
    leader,
    log_of,
    main,
    need,
    new_key,
    shell,
    start,
    until,
)


async def scene(farm):
    start(farm)
    members, link = farm.shard(0), await dial(farm)
    # A member that stops tells the first of the others. That one must not be the one that dies.
    while (first := leader(members)) is members[0]:
        first.signal(signal.SIGTERM)
        first.reap()
        first.start()
        need(until(lambda: all(map(is_ready, members)), 20), "a member does not rejoin")
    (late,) = (it for it in members[1:] if it is not first)
    late.signal(signal.SIGTERM)
    late.reap()

    async def write(part):
        for number in range(40):
            metadata = {2: {1: "a", 2: os.urandom(700).hex()}}
            await link.put({1: "media", 2: f"{part}/{number}", 3: new_key(), 5: metadata}, b"bytes")

    await asyncio.gather(*map(write, range(16)))
    queue = ["dev", f"v{late.ip.split('.')[-1]}", "root"]
    shell("tc", "qdisc", "add", *queue, "tbf", "rate", "2mbit", "burst", "16k", "latency", "50ms")
    late.start()
    need(until(lambda: late.metrics().get("catalog_has_leader"), 20, 0.02), "it finds no leader")
    time.sleep(0.5)
    need(
        until(lambda: is_ready(late), 60) if IS_CONTROL else not is_ready(late),
        "it catches up too soon, or never",
    )
    need(leader(members) is first, "the lead has changed")
    first.kill()
    shell("tc", "qdisc", "del", *queue)
    began = time.monotonic()
    while time.monotonic() < began + 30:
        if await heads(farm, ["0/0"], 2) == ["OK"]:
            return print(f"it serves after {time.monotonic() - began:.1f} s")
    print([it for it in log_of(late).splitlines() if "reason" in it][-1])
    return f"30 s after {first} died, {members[0]} and {late} run with sound disks, and the shard serves nobody"


main(scene)
