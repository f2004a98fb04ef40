"""A mirror follows a source that was put back from a snapshot of the last seconds before it was killed.

Right, by docs/guide/mirror.md: it stops rather than destroy the only copy.
With --control it is stopped cleanly, and so saves its place.
"""

# Takes about 30 s.

import signal
import time
from pathlib import Path

from scene import CONTROL, Cluster, main, need, until

DISKS = ("catalog", "storage")


def scenario(work: Path) -> tuple[bool, str]:
    east = Cluster(work, "--set=keeper.feed_retention=2s", name="east")
    west = Cluster(work, name="west")
    east.must("bucket", "set", "kh://media", "--feed")
    url = "kh://media/a"

    def put_at_both(text: str) -> None:
        east.put(url, text)
        need(until(lambda: west.text(url) == text, 20, 0.01), "the mirror does not copy")

    command = ("mirror", "kh://media", "kh://media", "--dest-config", west.config)
    mirror = east.spawn(*command)
    put_at_both("old")
    east.snapshot(DISKS)
    put_at_both("the only copy")
    mirror.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    mirror.wait(20)
    east.kill("")
    east.roll_back(DISKS)
    for node in east.nodes():
        east.start(node["name"])
    east.healthy()
    for text in "another", "another history":
        east.put(url, text)
    # The feed is trimmed meanwhile.
    time.sleep(12)
    code = east.kh(*command, "--once", within=30).returncode
    holds = need(west.text(url), "the copy cannot be read")
    return holds != "the only copy", f"the mirror exits with {code}, and the copy holds {holds!r}"


main(scenario)
