"""After a recovery, a name whose overwrite was lost has neither version, and a lost new name is never named.

Promises 1, 2 and 94. The members come back on old disks, after `grace` (here 2 s) has passed since the overwrite.
The storage nodes lose nothing: the newer bytes are still on their disks.

Right: the overwritten name can be read. In the control the members keep their disks.
"""

# Takes about 70 s.

from scene import *


def scenario(work):
    farm, size = Cluster(work, "--set=keeper.grace=2s"), 500_000
    farm.put("kh://media/film", "1" * size)
    time.sleep(2)
    farm.snapshot("catalog")
    farm.put("kh://media/film", "2" * size)
    farm.put("kh://media/trailer", "3" * size)
    time.sleep(25)
    farm.kill("catalog") if CONTROL else farm.roll_back("catalog")
    said = must("recover", farm.dir, "--yes")
    time.sleep(10)
    status = farm.kh("admin", "status", "--json").stdout
    film, trailer = [
        (farm.text(f"kh://media/{it}") or "")[:1] or None for it in ("film", "trailer")
    ]
    named = [it for it in ("film", "trailer") if it in said + status]
    return (
        film is None,
        f"the overwritten name reads {film}, and the new one {trailer}; the plan or the status name {named}",
    )


main(scenario)
