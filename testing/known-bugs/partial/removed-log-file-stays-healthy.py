"""A running member's log file is removed. The status stays healthy, so the operator's rule of one disk at a
time lets the same happen to the others. After the next restart the shard has nothing."""

from scene import *


def scene(farm, is_control):
    farm.up("--gateways=1", "--storage=3")
    need(farm.write("a", 30, 100), "the objects cannot be written")
    members = farm.names("catalog")
    for name in members:
        files = need(list(farm.home(name).glob("data/log-*/*.raftlog")), "there is no log file")
        for file in [] if is_control else files:
            file.unlink()
        time.sleep(20)
        if not farm.show(f"20 s after {name}'s turn")["healthy"]:
            return False, "the status is not healthy"
    need(farm.write("b", 30, 100), "the objects cannot be written")
    farm.cluster("down")
    farm.start(*members)
    time.sleep(8)
    for name in farm.names("storage") + farm.names("keeper") + farm.names("gateway"):
        farm.cluster("start", name, within=3)
    failed = farm.unreadable(timeout="10s")
    note(farm.log(members[0]).splitlines()[-1].split("reason=")[-1])
    return (
        bool(failed),
        f"healthy after each removal; after a clean restart, {len(failed)} of 60 saved objects cannot be read",
    )


main(scene)
