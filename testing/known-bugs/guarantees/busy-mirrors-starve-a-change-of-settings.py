"""A far operator cannot change a bucket's settings while mirrors of a busy source copy into it.

Promise 63. Right: the change succeeds.
In the control the operator is near.
"""

# Takes about 40 s.

import itertools
import threading
import time
from pathlib import Path

from scene import CONTROL, Cluster, Relay, library, main, need, until

MIRRORS, ROUND_TRIP_S = 3, 0 if CONTROL else 0.6


def scenario(work: Path) -> tuple[bool, str]:
    east, west = Cluster(work, name="east"), Cluster(work, name="west")
    east.must("bucket", "set", "kh://media", "--feed")
    source = library().Client(str(east.config))
    for folder in (f"kh://media/{number}/" for number in range(MIRRORS)):
        east.put(f"{folder}first", "1")
        east.spawn("mirror", folder, folder, "--dest-config", west.config, "--connections=1")
        first = f"{folder}first"
        need(until(lambda first=first: west.text(first), 30), "a mirror does not start")

    def write() -> None:
        for number in itertools.count():
            source.put("media", f"{number % MIRRORS}/{number}", b"1")
            time.sleep(0.1 / MIRRORS)

    def delay(_: bytes) -> None:
        time.sleep(ROUND_TRIP_S / 2)

    threading.Thread(target=write, daemon=True).start()
    far = west.client("far", Relay(west.address("gateway-0"), delay, delay).address)
    done = far.kh("bucket", "set", "kh://media", "--keep-old=1d")
    is_starved = "the settings have changed" in done.stderr
    need(is_starved or not done.returncode, f"it fails for another reason: {done.stderr[-300:]}")
    return is_starved, f"it exits with {done.returncode}. {done.stderr}"


main(scenario)
