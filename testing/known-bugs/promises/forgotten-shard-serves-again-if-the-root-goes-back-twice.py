"""Storage nodes forget an override's era if the root is then put on copies from before it. A gateway
that has been cut off all along uses a forgotten shard again, until a keeper or another gateway reaches the root.

With --control a keeper does, and nothing is served.
"""

import asyncio
import sys
import time

from scene import code_of, dial, main, need, new_key, shell, start, until

NAMES = [f"{number}/saved" for number in range(32)]


async def scene(farm):
    start(farm, "three")
    root, (cut_off, *gateways) = farm.shard(0), farm.all("gateway")
    storage, keepers, behind = farm.all("storage"), farm.all("keeper"), root[-1]
    for node in root + storage:
        node.snapshot()
    copy = behind.image.with_suffix(".old")
    shell("cp", "-a", "--sparse=always", copy, spare := copy.with_suffix(".spare"))
    farm.add(farm.shard_plan(1))
    farm.run("admin", "apply", farm.dir, "--no-wait")

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 2 and not report["changes"]

    need(until(has_keys, 60), "the new shard gets no keys")
    link = await dial(farm, cut_off.name)

    async def served(call):
        return (await asyncio.gather(*(code_of(call(it), 15) for it in NAMES))).count("OK")

    def put(name):
        return link.put({1: "media", 2: name, 3: new_key()}, b"")

    def head(name):
        return link.call("head", {1: "media", 2: name})

    def override():
        for node in root + storage + keepers:
            node.kill()
        for node in root + storage:
            node.wipe()
        for node in (behind, *storage):
            node.put_snapshot_back()
        for node in root + storage:
            node.start()
        time.sleep(3)
        (root[0].data / "proceed-without-proof").touch()

    def serves():
        return farm.run("mb", "kh://later", "--timeout=3s").returncode == 0

    need(await served(put) == len(NAMES), "a put fails")
    farm.cut([cut_off], root + gateways + keepers)
    await asyncio.to_thread(override)
    need(await asyncio.to_thread(until, serves, 30), "the root does not serve")
    need(not await served(head), "the forgotten shard serves after the first override")

    spare.rename(copy)
    for node in gateways + root:
        node.kill()
    for node in root:
        node.put_snapshot_back()
        node.start()
    if "--control" in sys.argv:
        keepers[0].start()
    await asyncio.sleep(10)
    if found := await served(head):
        saved = await served(put)
        return f"{found} objects that were lost are found again, and {saved} puts are confirmed"


main(scene)
