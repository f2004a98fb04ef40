"""While a shard other than the root is down, chunks that have one copy left are repaired at 8 a second for each group.

Promises 26, 87 and 329: repair restores every copy by itself, the worst first, and only the root's loss stops it.
Two machines of five die. Each had a storage node and a member of shard 1. Before repair copies a lone chunk, it asks
the catalog whether that is garbage, and each question waits for the dead shard. The whole group waits behind it.

Right: repair never stands still for 30 s, and ends. In the control the shard's members stay up.
"""

# Takes about 80 s.

import time

from scene import CONTROL, main, need

OBJECTS = 60_000


def scene(farm):
    settings = ["keeper.dead_after=4s"]
    farm.up("--storage=5", "--catalog-shards=2", settings=settings)
    farm.write("a", OBJECTS, 100, jobs=128)
    farm.healthy()
    farm.kill("storage-1", "storage-2", *([] if CONTROL else ["catalog-1-1", "catalog-1-2"]))
    began, alive = time.monotonic(), [f"storage-{n}" for n in (0, 3, 4)]
    missing = lambda: (
        3 * OBJECTS - sum(farm.metric(name, "keelhaul_storage_chunks") for name in alive)
    )
    left, changed = missing(), began
    while left > 0 and time.monotonic() - changed < 30:
        need(time.monotonic() - began < 180, "the repair is too slow to judge")
        time.sleep(1)
        if (now := missing()) < left:
            left, changed = now, time.monotonic()
    took = time.monotonic() - began
    if left > 0:
        return (
            True,
            f"{left:.0f} copies are missing after {took:.0f} s, and none has been made for 30 s",
        )
    return False, f"every copy was made in {took:.0f} s"


main(scene)
