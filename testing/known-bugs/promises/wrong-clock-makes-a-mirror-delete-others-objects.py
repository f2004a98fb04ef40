"""A mirror replaces and deletes what someone else has written at its destination through a gateway that is a minute slow.

Right: "it replaces or removes only its own copies". --control leaves the clock right.
"""

import time

from clocks import set_clock, start_with_clocks
from scene import CONTROL, main, must, nodes, run_at


async def scene(farm):
    start_with_clocks(farm, nodes(gateway=2))
    sound, slow = farm.all("gateway")
    must(farm, "mb", "kh://first", "--feed")
    options = "--delete", "--once", "--dest-config", farm.config_for(sound.address)
    mirror = lambda: run_at(sound, "mirror", "kh://first", "kh://media", *options)
    mirror().check_returncode()
    set_clock([slow], 0 if CONTROL else -60)
    time.sleep(5)
    for name in "film", "other":
        run_at(slow, "cp", "-", f"kh://media/{name}", text="theirs").check_returncode()
        run_at(sound, "cp", "-", f"kh://first/{name}", text="the source's").check_returncode()
    must(farm, "rm", "kh://first/other")
    code = mirror().returncode
    left = [farm.run("cat", f"kh://media/{name}").stdout for name in ("film", "other")]
    if set(left) != {"theirs"}:
        return f"the mirror exits with {code}, and the other writer's objects now read {left}"


main(scene)
