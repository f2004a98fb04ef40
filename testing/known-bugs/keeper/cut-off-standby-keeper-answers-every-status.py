"""One keeper that is cut off from the catalog makes every status false, and every `apply` hang, though the other leads.

Promises 103, 331 and 96. A gateway always asks the first keeper that it can dial. That one has lost the lead, and
says that every member is down and no shard has a leader, while clients read and write. So no change can be seen to end.

Right: the report blames no sound shard, and the removal ends. In the control the other keeper is the one cut off.
"""

# Takes about 100 s.

import time

from scene import CONTROL, main, need, said

MEMBERS, GROUP = ["catalog-0-0", "catalog-0-1", "catalog-0-2"], 61_001


def scene(farm):
    name = "keeper-1" if CONTROL else "keeper-0"
    farm.up()
    farm.kill(name)
    farm.start(name, group=GROUP)
    farm.healthy()
    farm.shut_out(GROUP, *MEMBERS)
    time.sleep(20)
    farm.write("a", 100, 2000)
    need(not farm.unreadable(), "the cluster does not serve")
    false = [it for it in farm.show("cut off")["problems"] if it.startswith("shard 0")]
    done = farm.cluster("remove", "storage-1", within=70)
    return bool(
        false or done.returncode
    ), f"{len(false)} problems blame a shard that serves; the removal gave {said(done)}"


main(scene)
