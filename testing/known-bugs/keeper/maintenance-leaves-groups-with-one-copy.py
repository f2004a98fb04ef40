"""While one of four nodes is in announced maintenance, the death of another is never repaired.

Promise 166, and runbooks "Planned maintenance": "A group that is left with none to spare, because other nodes
are down too, is rebuilt all the same." The keeper counts the announced node towards "half of the nodes seem
to be gone". So chunks stay on one disk, beside a healthy node with room.

Right: every object gets a second copy. The control has no announcement, and the same two nodes stop.
"""

# Takes about 80 s.

import time

from scene import CONTROL, main, must, until

OBJECTS = 300


def scene(farm):
    farm.up(settings=["keeper.dead_after=4s"])
    farm.write("a", OBJECTS, 2000)
    farm.healthy()
    has_all = lambda: all(
        farm.chunks().get(name, 0) >= OBJECTS for name in ("storage-0", "storage-3")
    )
    if not CONTROL:
        must(farm.client("admin", "maintenance", "storage-1", "--for", "30m"))
    farm.kill("storage-1")
    until(has_all, 60) if CONTROL else time.sleep(15)
    farm.show("storage-1 is away")
    farm.kill("storage-2")
    is_rebuilt = until(has_all, 60)
    chunks = farm.chunks(farm.show("storage-2 is dead too"))
    single = max(0, 2 * OBJECTS - chunks["storage-0"] - chunks["storage-3"])
    return (
        not is_rebuilt,
        f"{single} of {OBJECTS} objects have one copy, after a wait of up to 15 times `dead_after`",
    )


main(scene)
