"""In a cluster that has grown from three machines to five, the loss of two of the first three takes the
root shard down, and also stops the names of a shard that was added, though that has its majority.

With --control the cluster has had five machines from the start, and those names are served.
"""

import asyncio
import sys

from scene import code_of, dial, main, need, put, start, until

NAMES = [f"{number}/saved" for number in range(32)]


async def scene(farm):
    if "--control" in sys.argv:
        start(farm, "copies")
    else:
        start(farm, "three")
        farm.machines = 5
        farm.add({"storage-3": 3, "storage-4": 4} | farm.shard_plan(1))
        farm.run("admin", "apply", farm.dir, "--no-wait")

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 2 and not report["changes"]

    need(until(has_keys, 90), "the new shard gets no keys")
    link = await dial(farm, "gateway-0")
    for name in NAMES:
        await put(link, name)

    async def found():
        heads = (code_of(link.call("head", {1: "media", 2: it}), 10) for it in NAMES)
        return (await asyncio.gather(*heads)).count("OK")

    for node in farm.shard(0)[1:]:
        node.kill()
    need(before := await found(), "the other shard does not serve without the root")
    for node in farm.all():
        if node.machine in (1, 2):
            node.kill()
    if not await found():
        return f"{before} names of a shard that has its majority are out of reach"


main(scene)
