"""A gateway that is cut off together with a storage node confirms puts on a shard that the root has
forgotten, if the root and the other storage nodes are put on copies from before that shard was added.
"""

import asyncio

from scene import code_of, dial, main, need, new_key, start, until


async def scene(farm):
    start(farm, "copies")
    (first, second, behind), cut_off = farm.shard(0), farm.nodes["gateway-0"]
    (companion, *storage), keepers = farm.all("storage"), farm.all("keeper")
    for node in (behind, *storage):
        node.snapshot()
    farm.add(farm.shard_plan(2))
    farm.run("admin", "apply", farm.dir, "--no-wait")

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) == 3 and not report["changes"]

    need(until(has_keys, 60), "the new shard gets no keys")
    link = await dial(farm, cut_off.name)

    async def saved_of(names):
        # An object with any bytes would need a second storage node.
        puts = (link.put({1: "media", 2: it, 3: new_key()}, b"") for it in names)
        codes = await asyncio.gather(*map(code_of, puts))
        return [name for name, code in zip(names, codes, strict=True) if code == "OK"]

    need(len(await saved_of([f"{number}/early" for number in range(32)])) == 32, "a put fails")
    gateways = [it for it in farm.all("gateway") if it is not cut_off]
    farm.cut([cut_off, companion], [*farm.shard(0), *storage, *gateways, *keepers])
    for node in (first, second):
        node.kill()
        node.wipe()
    for node in (behind, *storage, *keepers):
        node.kill()
    for node in (behind, *storage):
        node.put_snapshot_back()
    for node in (first, second, behind, *storage):
        node.start()
    await asyncio.sleep(3)
    (first.data / "proceed-without-proof").touch()

    def run(*words):
        return farm.run(*words, "--timeout=3s").returncode

    made = await asyncio.to_thread(until, lambda: run("mb", "kh://later") == 0, 30)
    need(made, "the root does not serve")
    saved = await saved_of([f"{number}/later" for number in range(32)])
    farm.mend()
    await asyncio.sleep(3)
    if missing := [it for it in saved if run("stat", f"kh://media/{it}") != 0]:
        return f"{len(missing)} puts were confirmed after the override, and cannot be read"


main(scene)
