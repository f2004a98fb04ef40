"""A keeper that wakes deletes objects by a rule that was removed while it slept.

Promises 27, 63 and 248. `--never` has succeeded, and a list 1 s later shows which objects were spared. Right: those stay.
It depends on a race, and is tried twelve times. A pause of 5 s did not show it. With --control the keeper is killed, and not paused.
"""

# Takes about 70 s.

import signal
import time

import scene
from scene import shell


def play():
    with scene.cluster(without=("s3", "keeper-1")) as farm:
        keeper = farm.nodes["keeper-0"]
        expired = lambda: sum(it for name, it in keeper.metrics().items() if "expired" in name)
        for attempt in range(12):
            scene.fill(farm, url := f"kh://media/{attempt}/", 8000)
            time.sleep(4)
            before = expired()
            shell(*farm.command("admin", "expire", url, "--after=2s"))
            assert scene.until(lambda: expired() > before, 30, 0.001)
            time.sleep(0.02 + 0.007 * attempt)
            keeper.kill() if scene.IS_CONTROL else keeper.signal(signal.SIGSTOP)
            shell(*farm.command("admin", "expire", url, "--never"))
            time.sleep(1)
            spared = scene.count(farm, url)
            keeper.start()
            keeper.signal(signal.SIGCONT)
            time.sleep(4)
            print(spared, left := scene.count(farm, url))
            if left < spared or scene.IS_CONTROL and spared:
                break
    return (
        left < spared,
        f"1 s after --never there were {spared} objects, and once the keeper is back there are {left}",
    )


scene.main(play)
