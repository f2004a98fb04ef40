"""A revocation is recorded, and fails, while a partition leaves the root shard and one gateway on their own.

The other gateway goes on serving the token the other shard's names, for as long as that lasts.
Right (promise 125): it stops within 100 s. With --control, the root can still reach the storage and that shard.
"""
# Takes about 125 s.

import asyncio
import time

from scene import CONTROL, code_of, dial, issue, main, need, nodes, run_at, start
from wire import decode


async def scene(farm):
    start(farm, nodes(shards=2, gateway=2))
    token, (near, far) = issue(farm, "--grant=all:*"), farm.all("gateway")
    link = await dial(farm, far.name, token)
    for number in range(64):
        place = {1: "media", 2: str(number)}
        if decode(await link.call("probe", place)).get(9) == 1:
            break
    island = [near, *farm.shard(0)]
    farm.cut(island, [far] if CONTROL else [it for it in farm.all() if it not in island])
    need(run_at(near, "admin", "revoke", token, "--timeout=10s").returncode, "it has not failed")
    need(run_at(near, "ls", "kh://media", token=token).returncode, "it is not recorded")
    end = time.monotonic() + 110
    while time.monotonic() < end:
        await asyncio.sleep(5)
        if await code_of(link.call("head", place)) != "NotFound":
            return None
    return "110 s after a revocation was recorded, a gateway still serves the token"


main(scene)
