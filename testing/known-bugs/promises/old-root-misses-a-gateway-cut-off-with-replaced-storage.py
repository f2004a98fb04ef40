"""A gateway that is cut off together with the storage nodes confirms puts on a shard that the root has
forgotten, if the operator takes those nodes for lost, and ends the override with new ones.
"""

import asyncio

from scene import code_of, dial, main, need, new_key, start, until


async def scene(farm):
    start(farm, "three")
    (first, second, behind), cut_off = farm.shard(0), farm.nodes["gateway-0"]
    storage, keepers = farm.all("storage"), farm.all("keeper")
    behind.snapshot()
    farm.add(farm.shard_plan(1))
    farm.run("admin", "apply", farm.dir, "--no-wait")

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 2 and not report["changes"]

    need(until(has_keys, 60), "the new shard gets no keys")
    link = await dial(farm, cut_off.name)

    async def saved_of(names):
        puts = (link.put({1: "media", 2: it, 3: new_key()}, b"") for it in names)
        codes = await asyncio.gather(*map(code_of, puts))
        return [name for name, code in zip(names, codes, strict=True) if code == "OK"]

    need(len(await saved_of([f"{number}/early" for number in range(32)])) == 32, "a put fails")
    far_side = [cut_off, *storage, *farm.shard(1)]
    farm.cut(far_side, [it for it in farm.all() if it not in far_side])

    def run(*words):
        return farm.run(*words, "--timeout=3s").returncode

    def override():
        for node in (first, second, behind, *keepers):
            node.kill()
        for node in (first, second):
            node.wipe()
        behind.put_snapshot_back()
        for node in (first, second, behind):
            node.start()
        farm.add({f"storage-{3 + machine}": machine for machine in range(3)})
        farm.generate(without=[*storage, *farm.shard(1)])
        for node in keepers:
            node.start()

        def serves():
            (first.data / "proceed-without-proof").touch()
            return run("admin", "apply", farm.dir, "--no-wait") == 0

        return until(serves, 30) and until(lambda: run("ls") == 0, 60)

    need(await asyncio.to_thread(override), "the root does not serve")
    saved = await saved_of([f"{number}/later" for number in range(32)])
    farm.mend()
    await asyncio.sleep(3)
    if missing := [it for it in saved if run("stat", f"kh://media/{it}") != 0]:
        return f"{len(missing)} puts were confirmed after the override, and cannot be read"


main(scene)
