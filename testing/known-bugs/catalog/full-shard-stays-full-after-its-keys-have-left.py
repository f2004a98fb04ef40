"""A shard reaches its `quota`, and refuses new objects. A shard is added, and half of the keys move to it. The first
shard goes on refusing: its store frees nothing until it is compacted, and only new writes would cause that.

Promise: a full shard can be grown, and takes objects again when there is room (102; runbooks).
Right: soon after `apply` has returned, puts succeed.
The control's shard is as large, but has a larger quota. With `--delete`, all objects are deleted in place of the move.
"""

# Takes about 150 s.

import asyncio
import base64
import itertools
import os
import sys
import time

from scene import IS_CONTROL, code_of, dial, main, members_plan, need, new_key, put, set_up, start

QUOTA = 40_000_000


async def scene(farm):
    set_up(farm, "catalog", quota=f"{QUOTA * (4 if IS_CONTROL else 1)}B")
    start(farm)
    root, link, numbers, saved = farm.shard(0), await dial(farm), itertools.count(), []
    sizes = lambda members: [
        int(it.metrics().get("catalog_store_bytes", 0) / 1e6) for it in members
    ]

    async def write():
        for name in map(str, itertools.islice(numbers, 10)):
            metadata = {2: {1: "a", 2: base64.b85encode(os.urandom(1500))}}
            if (
                await code_of(link.put({1: "media", 2: name, 3: new_key(), 5: metadata}, b""))
                == "OK"
            ):
                saved.append(name)

    async def delete():
        while saved:
            await link.call("delete", {1: "media", 2: saved.pop(), 3: new_key()})

    deadline = time.monotonic() + 100
    while min(sizes(root)) < QUOTA / 1e6:
        need(time.monotonic() < deadline, "the shard takes too long to fill")
        await asyncio.gather(*(write() for _ in range(32)))
    before, count = sizes(root), len(saved)
    if "--delete" in sys.argv:
        await asyncio.gather(*(delete() for _ in range(32)))
    else:
        farm.add(members_plan(1))
        said = farm.run("admin", "apply", farm.dir, within=60)
        need(said.returncode == 0, f"apply fails: {said.stderr}")
    began = time.monotonic()
    while time.monotonic() < began + 120:
        codes = [await code_of(put(link, f"new-{it}")) for it in range(20)]
        if set(codes) == {"OK"}:
            return print(
                f"puts succeed after {time.monotonic() - began:.0f} s; the stores have {sizes(root)} MB"
            )
        await asyncio.sleep(3)
    print(problems := farm.report()["problems"])
    need("full" in str(problems), f"puts get {set(codes)}")
    return (
        f"two minutes later, {20 - codes.count('OK')} of 20 puts are refused; the root's stores had {before} MB "
        f"for {count} objects, and have {sizes(root)}; the new shard's have {sizes(farm.shard(1))}"
    )


main(scene)
