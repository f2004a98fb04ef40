"""Promise 519. A client that sends no times, and runs for 10 ms in every 40, is paced though no link is full.

Right: its upload takes at most twice as long as through a gateway with `pace_bulk = false`.
"""

# Takes about 60 s.

import asyncio
import os
import time

from scene import code_of, dial, main, need, new_key, start


async def be_busy():
    while True:
        await asyncio.sleep(0.01)
        time.sleep(0.03)


async def upload(farm, gateway, data):
    link, began = await dial(farm, gateway), time.monotonic()
    code = await code_of(link.put({1: "media", 2: gateway, 3: new_key()}, data), 60)
    need(code in ("OK", "Timeout"), f"the upload got {code}")
    return time.monotonic() - began


async def scene(farm):
    start(farm, "three")
    config = (control := farm.nodes["gateway-0"]).home / "config.toml"
    config.write_text(config.read_text().replace("[node]", "[node]\npace_bulk = false"))
    control.kill()
    control.start()
    await asyncio.sleep(5)
    busy, data = asyncio.create_task(be_busy()), os.urandom(40 << 20)
    unpaced, paced = [await upload(farm, it, data) for it in ("gateway-0", "gateway-2")]
    busy.cancel()
    if paced > 2 * unpaced:
        return f"the upload took {paced:.1f} s, and {unpaced:.1f} s with no pacer"


main(scene)
