"""A catalog member holds far more than its budget and its cache while key ranges move."""

import asyncio
import itertools
import os
import re
import time
from pathlib import Path

from scene import code_of, dial, main, need, put, start

BUDGET_MIB, CACHE_MIB, SLACK_MIB = 32, 8, 32


def held_mib(member):
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10


async def keep_writing(link, writer):
    for n in itertools.count():
        await code_of(put(link, f"l{writer}-{n}", {2: {1: "note", 2: os.urandom(1900).hex()}}))


async def scene(farm):
    member = {"node": {"threads": 2, "memory": f"{BUDGET_MIB}MiB"}, "cache": f"{CACHE_MIB}MiB"}
    farm.settings = farm.settings | {"catalog": member}
    start(farm, "three")
    link, count, deadline = await dial(farm, "gateway-0"), 0, time.monotonic() + 40
    while count < 60_000 and time.monotonic() < deadline:
        notes = ({2: {1: "note", 2: os.urandom(1900).hex()}} for _ in range(100))
        await asyncio.gather(
            *(code_of(put(link, str(count + n), it)) for n, it in enumerate(notes))
        )
        count += 100

    farm.add(farm.shard_plan(farm.all("catalog")[-1].shard + 1))
    peak = 0
    writers = [asyncio.create_task(keep_writing(link, n)) for n in range(64)]
    change = asyncio.create_task(asyncio.to_thread(farm.run, "admin", "apply", farm.dir))
    while not change.done():
        peak = max(peak, *map(held_mib, farm.all("catalog")))
        await asyncio.sleep(0.05)
    for writer in writers:
        writer.cancel()
    need(change.result().returncode == 0, "the ranges do not move")
    print(f"with {count} objects, a member has held {peak} MiB")
    if peak > BUDGET_MIB + CACHE_MIB + SLACK_MIB:
        return f"a member with a budget of {BUDGET_MIB} MiB held {peak} MiB during a move"


main(scene)
