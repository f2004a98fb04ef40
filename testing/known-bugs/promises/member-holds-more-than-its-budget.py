"""A catalog member's real memory passes `node.memory`, since its program, its allocator's slack and
two indexes are outside the budget."""

import asyncio
import re
from pathlib import Path

from scene import dial, main, need, new_key, set_up, start

BUDGET_MIB, WRITERS, EACH = 32, 50, 400


def peak_mib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


async def write(link, writer):
    for number in range(EACH):
        await link.put({1: "media", 2: f"{writer}/{number}/".ljust(1000, "x"), 3: new_key()}, b"")


async def scene(farm):
    set_up(farm, "catalog", node={"threads": 2, "memory": f"{BUDGET_MIB}MiB"}, cache="4MiB")
    start(farm, "three")
    link = await dial(farm, "gateway-0")
    await asyncio.gather(*(write(link, it) for it in range(WRITERS)))
    need(all(it.runs for it in farm.shard(0)), "a member has stopped")
    if (peak := max(map(peak_mib, farm.shard(0)))) > BUDGET_MIB:
        return f"a member with a budget of {BUDGET_MIB} MiB has held {peak} MiB"


main(scene)
