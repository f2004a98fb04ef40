"""A shard that is overridden on a copy from before a move does not serve even the keys that it kept."""

import asyncio

from scene import code_of, dial, main, need, put, start, until


async def scene(farm):
    start(farm, "copies")
    first, second, behind = farm.shard(1)
    link = await dial(farm, "gateway-0")
    names = [f"{number}/early" for number in range(16)]
    codes = await asyncio.gather(*(code_of(put(link, it)) for it in names))
    need(set(codes) == {"OK"}, "a put fails")

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 3 and not report["changes"]

    behind.snapshot()
    farm.add(farm.shard_plan(2))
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
    farm.run("admin", "resume-collection")

    def is_out_of_reach(name):
        return farm.run("stat", f"kh://media/{name}", "--timeout=3s").returncode != 0

    if missing := list(filter(is_out_of_reach, names)):
        return f"{len(missing)} of {len(names)} objects from before the copy cannot be reached"


main(scene)
