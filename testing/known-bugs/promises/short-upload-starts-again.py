"""Promise 504. `cp` is killed after 70% of a file of 120 MiB, and its repeat sends nearly all of it.

Right: the repeat sends under 70%.
"""

# Takes about 30 s.

import os
import subprocess
import time

from scene import main, need, start, until

# isort: split
from grey import narrow, total

SIZE = 120 << 20


async def scene(farm):
    start(farm, "three")
    gateways = farm.all("gateway")
    (film := farm.root / "film").write_bytes(os.urandom(SIZE))
    copy = "cp", film, "kh://media/film"
    with narrow(gateways, "80mbit"), subprocess.Popen(farm.command(*copy)) as process:
        until(lambda: total(gateways, "uploaded_bytes_total") > 0.7 * SIZE, 120, 0.05)
        is_under_way = process.poll() is None
        process.kill()
    need(is_under_way, "cp has ended by itself")
    time.sleep(1)
    before = total(gateways, "uploaded_bytes_total")
    need(farm.run(*copy).returncode == 0, "the repeat fails")
    if (share := (total(gateways, "uploaded_bytes_total") - before) / SIZE) >= 0.7:
        return f"the repeat has sent {share:.0%}"


main(scene)
