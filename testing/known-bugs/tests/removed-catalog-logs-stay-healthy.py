"""A catalog member whose log files are removed goes on confirming writes, under a healthy report.

The operator keeps the rule of guarantees.md, and touches the next disk only once the status is healthy.
A member that stops is started again, as a service manager would do. At the end the three members are
stopped with SIGTERM, and started. With --control no file is removed.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from scene import Farm, main, need, note

MEMBERS = [f"catalog-0-{number}" for number in range(3)]


def scene(root, control):
    farm = Farm(root)
    farm.up("--storage=3", "--catalog-shards=1")
    farm.write("before", 50, 1000)
    for name in MEMBERS:
        files = need(list(farm.home(name).glob("data/log-*/*.raftlog")), "there is no log file")
        for file in [] if control else files:
            file.unlink()
        time.sleep(
            12
        )  # A member looks for its files twice a second, and scrubs every five seconds.
        has_stopped = not farm.pid(name)
        if has_stopped:
            farm.start(name)
        need(farm.is_healthy(), "the cluster does not become healthy")
        farm.write(f"after-{name}", 50, 1000)
        note(
            f"{name}: {0 if control else len(files)} log files removed; it stopped: {has_stopped}; healthy"
        )
    need(not farm.unreadable(), "objects are unreadable before the restart")
    farm.stop(*MEMBERS, how=signal.SIGTERM)
    for name in MEMBERS:
        farm.cluster("start", name)
    is_healthy, lost = farm.is_healthy(20), farm.unreadable()
    for name in MEMBERS:
        note(f"{name}: {farm.logged(name, 'cannot use')[:1]} {farm.logged(name, 'waiting;')[-1:]}")
    return (
        bool(lost),
        f"after a clean restart {len(lost)} of {len(farm.saved)} saved objects are unreadable; healthy is {is_healthy}",
    )


main(scene)
