"""The root is overridden on a copy from before a shard was added, and the storage nodes are as old. A
gateway that is cut off from the root goes on confirming puts on that shard, which other gateways deny.
"""

import asyncio
import time

from scene import code_of, dial, main, need, new_key, start, until

NAMES = [f"{number}/later" for number in range(32)]


async def scene(farm):
    start(farm, "three")
    root, (cut_off, *gateways) = farm.shard(0), farm.all("gateway")
    storage, keepers, behind = farm.all("storage"), farm.all("keeper"), root[-1]
    for node in (behind, *storage):
        node.snapshot()
    farm.add(farm.shard_plan(1))
    farm.run("admin", "apply", farm.dir, "--no-wait")

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 2 and not report["changes"]

    need(until(has_keys, 60), "the new shard gets no keys")
    link = await dial(farm, cut_off.name)

    async def confirmed(names):
        puts = (link.put({1: "media", 2: it, 3: new_key()}, b"") for it in names)
        codes = await asyncio.gather(*(code_of(it, 10) for it in puts))
        return [name for name, code in zip(names, codes, strict=True) if code == "OK"]

    def serves():
        (root[0].data / "proceed-without-proof").touch()
        return farm.run("ls", "--timeout=3s").returncode == 0

    def override():
        for node in root + storage + keepers + gateways:
            node.kill()
        for node in root + storage:
            node.wipe()
        for node in (behind, *storage):
            node.put_snapshot_back()
        for node in root + storage + gateways:
            node.start()
        time.sleep(3)
        return until(serves, 60)

    need(len(await confirmed([f"{it}/early" for it in range(32)])) == 32, "a put fails")
    farm.cut([cut_off], root + gateways + keepers)
    if not await asyncio.to_thread(override):
        need("gone back" in str(farm.report()["problems"]), "the root neither serves nor stops")
        return None
    saved, other = await confirmed(NAMES), await dial(farm, gateways[0].name)
    codes = [await code_of(other.call("head", {1: "media", 2: it})) for it in saved]
    if denied := codes.count("NotFound"):
        return f"{denied} puts were confirmed after the override, and another gateway denies them"


main(scene)
