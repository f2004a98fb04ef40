"""A gateway that wakes applies an `admin expire` that has long since succeeded elsewhere, and been taken back. Objects are deleted.

Promises 1, 27, 67 and 248. No two commands overlap, and each exits with 0. Right: the objects stay.
With --control the gateway is killed, and not paused.
"""

import signal
import time

import scene
from scene import shell


def play():
    with scene.cluster() as farm:
        sleeper = scene.strand(farm, "admin", "expire", "kh://media/work/", "--after=5s")
        shell(*farm.command("admin", "expire", "kh://media/work/", "--never"))
        assert "work/" not in shell(*farm.command("admin", "policy"))
        scene.fill(farm, "kh://media/work/", 10)
        time.sleep(2)
        assert scene.count(farm, "kh://media/") == 10
        sleeper.signal(signal.SIGCONT)
        time.sleep(12)
        left, policy = (
            scene.count(farm, "kh://media/"),
            shell(*farm.command("admin", "policy")).strip(),
        )
    return (
        left != 10,
        f"{left} of 10 objects, all saved after --never, are left; the policy is {policy!r}",
    )


scene.main(play)
