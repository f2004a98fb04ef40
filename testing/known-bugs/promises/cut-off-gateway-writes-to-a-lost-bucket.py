"""A gateway that is cut off from the root confirms puts into a bucket which an override has lost.

With --control the keepers run, and tell the other shard of the override.
"""

import asyncio
import sys

from scene import code_of, dial, main, need, new_key, start, until


async def scene(farm):
    start(farm, "copies")
    (first, second, behind), cut_off = farm.shard(0), farm.nodes["gateway-0"]
    others = [it for it in farm.all("gateway") if it is not cut_off]
    behind.kill()
    need(farm.run("mb", "kh://lost").returncode == 0, "the bucket cannot be made")
    link = await dial(farm, cut_off.name)

    async def saved_of(names):
        puts = (link.put({1: "lost", 2: it, 3: new_key()}, b"bytes") for it in names)
        codes = await asyncio.gather(*map(code_of, puts))
        return [name for name, code in zip(names, codes, strict=True) if code == "OK"]

    need(await saved_of(["first"]), "a put fails")
    farm.cut([cut_off], farm.shard(0))
    keepers = [] if "--control" in sys.argv else farm.all("keeper")
    for node in (first, second, *others, *keepers):
        node.kill()
    first.wipe()
    second.wipe()
    for node in (first, second, behind, *others):
        node.start()
    await asyncio.sleep(3)
    (first.data / "proceed-without-proof").touch()

    def run(*words):
        return farm.run(*words, "--timeout=5s")

    # Any request to the other shard would tell it of the override.
    made = await asyncio.to_thread(until, lambda: run("mb", "kh://lost").returncode == 0, 30)
    need(made, "the bucket cannot be made again")
    await asyncio.sleep(3)
    saved = await saved_of([f"{number}/later" for number in range(16)])
    farm.mend()
    for node in keepers:
        node.start()
    await asyncio.sleep(3)
    if missing := [it for it in saved if run("stat", f"kh://lost/{it}").returncode == 3]:
        return f"{len(missing)} puts were confirmed after the override, and are not found"


main(scene)
