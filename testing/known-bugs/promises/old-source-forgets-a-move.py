"""A gateway with the map from before a move confirms puts on an old copy of the move's source."""

import asyncio

from scene import code_of, dial, main, need, put, start, until


async def scene(farm):
    start(farm, "copies")
    (first, second, behind), cut_off = farm.shard(1), farm.nodes["gateway-0"]
    link = await dial(farm, cut_off.name)

    async def saved_of(names):
        codes = await asyncio.gather(*(code_of(put(link, it)) for it in names))
        return [name for name, code in zip(names, codes, strict=True) if code == "OK"]

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 3 and not report["changes"]

    need(len(await saved_of([f"{number}/early" for number in range(32)])) == 32, "a put fails")
    behind.snapshot()
    farm.cut([cut_off], farm.shard(0))
    farm.add(farm.shard_plan(2))
    await asyncio.to_thread(farm.run, "admin", "apply", farm.dir, "--no-wait")
    need(await asyncio.to_thread(until, has_keys, 60), "the new shard gets no keys")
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
    saved = await saved_of([f"{number}/later" for number in range(32)])
    farm.mend()
    await asyncio.sleep(3)

    def is_missing(name):
        return farm.run("stat", f"kh://media/{name}", "--timeout=3s").returncode != 0

    if missing := list(filter(is_missing, saved)):
        return f"{len(missing)} puts were confirmed after the override, and cannot be read"


main(scene)
