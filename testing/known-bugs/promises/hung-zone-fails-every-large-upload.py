"""While the disks of one zone of three hang, every upload of over 256 KiB fails.

Its nodes still answer pings, so the gateway begins each attempt in a coded group again.
Right: uploads go on as copies, as they do if the zone is switched off, which is what --control does.
"""
# Takes about 60 s.

import os
import time

from scene import CONTROL, main, must, nodes, shell, start


async def scene(farm):
    start(farm, nodes() | {f"storage-{n}": n % 3 for n in range(12)})
    (film := farm.root / "film").write_bytes(os.urandom(4 << 20))
    must(farm, "cp", film, "kh://media/before")
    for node in farm.all("storage")[::3]:
        node.kill() if CONTROL else shell("fsfreeze", "--freeze", node.disk)
    farm.run("cp", film, "kh://media/early", "--timeout=10s")
    time.sleep(15)
    must(farm, "cp", __file__, "kh://media/small")
    if (done := farm.run("cp", film, "kh://media/late")).returncode:
        return f"long after dead_after, an upload of 4 MiB fails: {done.stderr.strip()}"


main(scene)
