"""A node whose disk kept failing is given groups again, with no restart, once another keeper leads.

The disk of storage-0 refuses writes for a while, so its groups move away. Then the leading keeper is
restarted. With --control it is not.
"""

import resource
import time

from scene import main, need, until


def held(report):
    return next(it["chunks"] for it in report["nodes"] if it["name"] == "storage-0")


def scene(farm, control):
    farm.up("--storage=5", settings=["keeper.dead_after=3s"])
    farm.kill("storage-0")
    (farm.home("storage-0") / "log").unlink()
    (farm.home("storage-0") / "log").symlink_to("/dev/null")  # The limit must not reach its log.
    farm.start("storage-0")
    farm.healthy()
    pid, any_size = farm.pid("storage-0"), resource.RLIM_INFINITY
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, any_size))
    need(farm.write("old", 300, 20_000), "the objects cannot be written")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (any_size, any_size))
    is_drained = lambda it: it["healthy"] and it["warnings"] and not it["changes"] and held(it) == 0
    need(until(lambda: is_drained(farm.report()), 70), "the node is not drained")
    farm.show("its groups have moved")
    if not control:
        leader = farm.leader()
        farm.kill(leader)
        farm.start(leader)
    time.sleep(15)
    report = farm.show("15 s later")
    return (
        held(report) > 0,
        f"storage-0 has not restarted, and holds {held(report)} chunks; {len(report['warnings'])} warnings are left",
    )


main(scene)
