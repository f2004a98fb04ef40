"""A shard that is overridden on a copy from before it was given keys never serves those names again."""

import asyncio

from scene import code_of, dial, main, need, put, start, until


async def scene(farm):
    start(farm, "copies")

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 3 and not report["changes"]

    farm.add(farm.shard_plan(2))
    first, second, behind = farm.shard(2)
    await asyncio.sleep(3)
    behind.snapshot()
    farm.run("admin", "apply", farm.dir, "--no-wait")
    need(until(has_keys, 60), "the new shard gets no keys")
    for node in (first, second):
        node.kill()
        node.wipe()
    behind.kill()
    behind.put_snapshot_back()
    for node in (first, second, behind):
        node.start()
    await asyncio.sleep(3)
    (first.data / "proceed-without-proof").touch()
    await asyncio.sleep(8)
    need(farm.run("admin", "resume-collection").returncode == 0, "the shard is not accepted")

    link = await dial(farm, "gateway-0")
    codes = await asyncio.gather(*(code_of(put(link, f"{it}/new")) for it in range(32)))
    need("OK" in codes, "no shard serves")
    if failed := [code for code in codes if code != "OK"]:
        return f"{len(failed)} of {len(codes)} new names cannot be put"


main(scene)
