"""After a recovery, a name whose overwrite was lost has neither version, if the storage disks were emptied in turn.

Promises 1, 2 and 94. Repair refills each disk with chunks, but not with the successions that it had.

Right: the overwritten name can be read. In the control the storage nodes keep their disks.
"""

# Takes about 70 s.

import shutil
import time

from scene import CONTROL, Cluster, main, must, need, until


def scenario(work):
    farm = Cluster(work, "--set=keeper.grace=2s")
    farm.put("kh://media/film", "1" * 500_000)
    time.sleep(2)
    farm.snapshot("catalog")
    farm.put("kh://media/film", "2" * 500_000)
    time.sleep(15)
    for home in [] if CONTROL else sorted(farm.dir.glob("nodes/storage-*")):
        farm.kill(home.name)
        shutil.rmtree(home / "data")
        must("cluster", "up", farm.dir, "--detach")
        need(until(lambda: farm.kh("admin", "status").returncode == 0, 60), "it is not refilled")
    farm.roll_back("catalog")
    must("recover", farm.dir, "--yes")
    film = farm.text("kh://media/film")
    return not film, f"the overwritten name reads {film and film[0]}"


main(scenario)
