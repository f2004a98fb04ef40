"""A mirror whose place is from 195dfb0a adopts all that others have written while it was down.

A regression of 7bab25b5: the old `--once` read only the feed, and left them. The new one compares, with a fresh `adopted_ms`.

The changelog says that it "leaves alone what others have written at its destination since it first ran".
Right: both objects stay. With --control, the first run is by the new program too.
"""

from scene import *

enter()


PREVIOUS = os.environ.get("KEELHAUL_PREVIOUS_195DFB0A")


def scenario(work):
    need(CONTROL or PREVIOUS, "set KEELHAUL_PREVIOUS_195DFB0A")
    farm = Cluster(work, "--gateways=1", "--storage=3")
    must("mb", "kh://east", "--feed")
    must("mb", "kh://west")
    mirror = (
        "mirror",
        "kh://east",
        "kh://west",
        "--once",
        "--delete",
        "--connections=2",
        "--dest-config",
        farm.config,
    )
    farm.put("kh://east/film", "first cut")
    must(*mirror, program=None if CONTROL else PREVIOUS)
    time.sleep(3)
    farm.put("kh://west/film", "final cut")
    farm.put("kh://west/credits", "final cut")
    done = kh(*mirror)
    found = {it: kh("cat", f"kh://west/{it}").stdout or None for it in ("film", "credits")}
    if set(found.values()) != {"final cut"}:
        return f"the mirror exited with {done.returncode}, and left {found}"


main(scenario)
