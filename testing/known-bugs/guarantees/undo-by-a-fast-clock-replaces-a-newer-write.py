"""An undo through a gateway whose clock is ahead replaces a write that came between two of its pages.

Right, by docs/guide/versions.md: a name that is written while the undo runs is left alone.
With --control the clocks agree.
"""

import threading
from pathlib import Path

from scene import CONTROL, Cluster, Relay, main, moment, need, wrong_clock

# Only a page of the list is as large as this.
PAGE_BYTES = 20_000


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work, gateways=2)
    farm.must("bucket", "set", "kh://media", "--keep-old=1d")
    (work / "filler").mkdir()
    for number in range(1200):
        (work / "filler" / f"{number:0100}").touch()
    farm.must("sync", work / "filler", "kh://media")
    farm.put("kh://media/z", "good")
    before = moment()
    farm.put("kh://media/z", "bad")
    if not CONTROL:
        farm.restart("gateway-1", wrong_clock(work, 20))
    has_listed, is_written = threading.Event(), threading.Event()
    received = bytearray()

    def hold(piece: bytes) -> None:
        received.extend(piece)
        if len(received) > PAGE_BYTES:
            has_listed.set()
            is_written.wait()

    writer = farm.client("writer", through=farm.address("gateway-0"))
    slow = farm.client("slow", through=Relay(farm.address("gateway-1"), down=hold).address)
    undo = slow.spawn("undo", "-r", "kh://media", f"--since={before}")
    need(has_listed.wait(20), "the undo lists nothing")
    writer.put("kh://media/z", "newer")
    is_written.set()
    undo.communicate(timeout=40)
    holds = need(writer.text("kh://media/z"), "the name cannot be read")
    return holds != "newer", f"the undo exits with {undo.returncode}, and the name holds {holds!r}"


main(scenario)
