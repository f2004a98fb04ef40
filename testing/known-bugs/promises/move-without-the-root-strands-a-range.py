"""The root shard goes down while a range is being copied between two other shards. Neither then serves its names.

The keeper has the source give the range up, though only the root can record who has it now.
Right (O-79): the names of sound shards can be read. With --control the root goes down after the move.
"""
# Takes about 40 s.

import asyncio
import os
import subprocess
import time

from scene import CONTROL, dial, head, log_of, main, need, nodes, put, start, until
from wire import decode


async def scene(farm):
    start(farm, nodes(shards=3))
    link, names = await dial(farm, "gateway-0"), [f"n{it}" for it in range(2500)]
    for first in range(50):
        notes = {it: {2: {1: "note", 2: os.urandom(1900).hex()}} for it in names[first::50]}
        await asyncio.gather(*(put(link, name, note) for name, note in notes.items()))
    probe = lambda name: link.call("probe", {1: "media", 2: name})
    sound = [it for it in names[:64] if decode(await probe(it)).get(9, 0) != 0]
    farm.add({f"catalog-3-{n}": n for n in range(3)})
    leads = lambda: any(it.metrics().get("catalog_is_leader") for it in farm.shard(3))
    need(until(leads, 20), "the new shard does not start")
    apply = subprocess.Popen(farm.command("admin", "apply", farm.dir))
    try:
        keeper, step = farm.nodes["keeper-0"], "Finished" if CONTROL else "Marked"
        need(until(lambda: step in log_of(keeper), 60, 0.002), "no move begins")
        time.sleep(3 * CONTROL)
        for member in farm.shard(0):
            member.signal(9)
        need(CONTROL or "Frozen" not in log_of(keeper), "the copy was over too soon")
        await asyncio.sleep(20)
    finally:
        apply.kill()
    codes = await asyncio.gather(*(head(farm, it) for it in sound))
    if failed := len(codes) - codes.count("OK"):
        return f"20 s after the root went down, {failed} of {len(sound)} other names cannot be read"


main(scene)
