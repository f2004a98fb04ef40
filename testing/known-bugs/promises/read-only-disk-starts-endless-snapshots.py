"""One storage disk that cannot be written has the keeper copy the whole catalog to the others again and again.

Right: a few snapshots, and then rest. With --control the node comes back on a disk that can be written.
"""
# Takes about 40 s.

import time

from scene import CONTROL, log_of, main, nodes, shell, start


async def scene(farm):
    start(farm, nodes())
    node = farm.nodes["storage-2"]
    node.kill()
    if not CONTROL:
        shell("mount", "-o", "remount,ro", node.disk)
    node.start()
    time.sleep(15)
    snapshots = lambda: log_of(farm.nodes["keeper-0"]).count("a snapshot is in the archive")
    before = snapshots()
    time.sleep(20)
    if (count := snapshots() - before) > 2:
        return f"with no client at work, the keeper stored {count} snapshots in 20 s"


main(scene)
