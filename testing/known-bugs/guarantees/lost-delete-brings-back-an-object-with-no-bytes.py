"""After a recovery, an object whose delete was lost is listed again, though its bytes have been collected.

Promises 1 and 135. The keeper leaves no succession for a name that has no object.

Right: the name is either gone or can be read. In the control its bytes have yet to be collected.
"""

# Takes about 50 s.

import time

from scene import CONTROL, Cluster, main, must


def scenario(work):
    farm = Cluster(work, f"--set=keeper.grace={'1h' if CONTROL else '2s'}")
    farm.put("kh://media/film", "1" * 500_000)
    time.sleep(2)
    farm.snapshot("catalog")
    farm.must("rm", "kh://media/film")
    time.sleep(15)
    farm.roll_back("catalog")
    must("recover", farm.dir, "--yes")
    is_listed, film = "film" in farm.must("ls", "kh://media"), farm.text("kh://media/film")
    return is_listed and not film, f"it is listed: {is_listed}, and reads {film and film[0]}"


main(scenario)
