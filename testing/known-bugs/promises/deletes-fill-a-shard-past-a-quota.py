"""A tenant with a quota of 0 objects fills a shard by deleting names that do not exist. Others' writes then fail.

Each delete leaves a delete marker, and a receipt for the key that the tenant chose. No quota counts either.
The members' small `quota` stands for a full disk.
Right: the tenant is refused before the shard is full. With --control it sends puts of the same names.
"""
# Takes about 60 s.

import asyncio
import os
import time

from scene import CONTROL, code_of, dial, issue, main, must, need, nodes, put, run_at, set_up, start


async def scene(farm):
    set_up(farm, "catalog", quota="16MiB")
    start(farm, nodes())
    token = issue(farm, "--tenant=guest", "--grant=all:*")
    for arguments in ("mb", "kh://media"), ("bucket", "set", "kh://media", "--keep-old=30d"):
        run_at(farm.nodes["gateway-0"], *arguments, token=token).check_returncode()
    must(farm, "admin", "quota", "guest", "--space=0", "--objects=0")
    guest, other = await dial(farm, "gateway-0", token), await dial(farm, "gateway-0")
    await asyncio.sleep(4)
    need(await code_of(put(guest, "a")) == "StorageFull", "the quota does not bind")
    need(await code_of(put(other, "a")) == "OK", "the other tenant cannot write")

    def write():
        request = {1: "media", 2: os.urandom(500).hex(), 3: {1: os.urandom(128)}}
        return code_of(guest.put(request, b"") if CONTROL else guest.call("delete", request))

    count, end = 0, time.monotonic() + 90
    while time.monotonic() < end and count < 50_000:
        codes = await asyncio.gather(*(write() for _ in range(100)))
        count += codes.count("OK") + codes.count("NotFound")
        if (code := await code_of(put(other, "a"))) == "StorageFull":
            return f"after {count} deletes by a tenant with a quota of 0, another's put gets {code}"
        if set(codes) == {"StorageFull"}:
            return None
    need(False, f"{count} deletes were taken, and the shard is not yet full: {set(codes)}")


main(scene)
