"""After a restore, an overwritten name has neither version, if later overwrites have filled the logs of successions.

Promises 1, 2 and 94. Each log has a thousandth of its disk, and drops its oldest pages.

Right: the overwritten name can be read. In the control nothing else is overwritten.
"""

# Takes about 70 s.

import json
from pathlib import Path

from scene import CONTROL, Cluster, main, must, need, until

NAMES = 1000


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work, "--set=keeper.grace=1s", "--set=storage.capacity=1GiB")

    def await_collection(size: int) -> None:
        def stored() -> int:
            return int(json.loads(farm.kh("admin", "status", "--json").stdout)["bytes"])

        need(until(lambda: stored() == size, 60), "the old versions are not collected")

    farm.put("kh://media/film", "1")
    backup = farm.back_up(work / "backup")
    farm.put("kh://media/film", "2")
    await_collection(1)
    (work / "others").mkdir()
    for number in range(NAMES):
        (work / "others" / str(number)).write_text("3")
    for _ in range(1 if CONTROL else 4):
        farm.must("cp", "-r", "-j32", work / "others", f"kh://media/{'x' * 1000}/")
        await_collection(1 + NAMES)
    must("recover", farm.dir, "--backup", backup, "--yes")
    film = farm.text("kh://media/film")
    return not film, f"the overwritten name reads {film}"


main(scenario)
