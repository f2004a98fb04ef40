"""A node whose disk has died, while its process runs on, can never be replaced or removed, if objects were being deleted.

Promises 26, 96, 97 and 103: a failing disk has its groups moved, and "nodes whose disks hang or refuse writes drain as
others do". The collector deletes a chunk from the other members, and cannot delete it here. This copy cannot be read
to name its owner, so repair cannot prove it garbage, and waits for ever to copy it.

Right: `cluster remove` ends. In the control nothing is deleted. With `--defaults` no time is shortened.
"""

# Takes about 90 s.

import sys
import time

from scene import CONTROL, main, must, need, said, until

DEFAULTS = "--defaults" in sys.argv


def scene(farm):
    farm.up(
        settings=[
            "storage.capacity=256MiB",
            *([] if DEFAULTS else ["keeper.dead_after=12s", "keeper.grace=5s"]),
        ]
    )
    farm.give_own_disk("storage-1")
    farm.write("old", 100, 20_000)
    farm.saved.clear()
    farm.write("a", 300, 20_000)
    farm.healthy()
    if not CONTROL:
        must(farm.client("rm", "-r", "kh://media/old/"))
    time.sleep(100 if DEFAULTS else 0)
    farm.break_disk("storage-1")
    is_broken = lambda: farm.write(f"at-{time.time()}", 10, 2000) or farm.report().get("warnings")
    need(until(is_broken, 100, 2), "the disk is not taken for broken")
    done = farm.cluster("remove", "storage-1", within=70)
    report = farm.show("afterwards")
    need(not farm.unreadable(), "objects cannot be read")
    return done.returncode != 0, (
        f"`cluster remove` gave {said(done)}; {report['moving_groups']} groups are still moving, and "
        f"{report['under_replicated_chunks']} chunks are said to be short"
    )


main(scene)
