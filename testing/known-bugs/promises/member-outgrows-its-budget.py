"""A catalog member holds several times its budget, although its cache is set small too."""

import asyncio
import re
import time
from pathlib import Path

from scene import code_of, dial, main, need, put, start

BUDGET_MIB, CACHE_MIB, SLACK_MIB = 32, 8, 32


def largest_mib(farm):
    texts = (Path(f"/proc/{it.process.pid}/status").read_text() for it in farm.shard(0))
    return max(int(re.search(r"RssAnon:\s*(\d+)", it)[1]) >> 10 for it in texts)


async def scene(farm):
    member = {"node": {"threads": 2, "memory": f"{BUDGET_MIB}MiB"}, "cache": f"{CACHE_MIB}MiB"}
    farm.settings = farm.settings | {"catalog": member}
    start(farm, "three")
    allowed, link = BUDGET_MIB + CACHE_MIB + SLACK_MIB, await dial(farm, "gateway-0")
    need((peak := largest_mib(farm)) < BUDGET_MIB, "an idle member is over its budget")
    count, deadline, metadata = 0, time.monotonic() + 40, {2: {1: "note", 2: "x" * 3800}}
    while count < 50_000 and time.monotonic() < deadline and peak < 2 * allowed:
        await asyncio.gather(*(code_of(put(link, str(count + n), metadata)) for n in range(100)))
        count, peak = count + 100, max(peak, largest_mib(farm))
    print(f"after {count} puts, a member has held {peak} MiB")
    if peak > allowed:
        return (
            f"a member with a budget of {BUDGET_MIB} MiB and a cache of {CACHE_MIB} held {peak} MiB"
        )


main(scene)
