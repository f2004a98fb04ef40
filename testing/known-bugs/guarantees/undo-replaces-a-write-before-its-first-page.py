"""An undo replaces a write that was made after it had started, but before its first page was listed.

Right, by docs/guide/versions.md: a name that is written while the undo runs is left alone.
"""

import threading
from pathlib import Path

from scene import Cluster, Relay, main, need


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work)
    farm.must("bucket", "set", "kh://media", "--keep-old=1d")
    good = farm.put("kh://media/a", "good")
    farm.put("kh://media/a", "bad")
    has_begun, is_written = threading.Event(), threading.Event()

    def hold(_piece: bytes) -> None:
        has_begun.set()
        is_written.wait()

    slow = farm.client("slow", through=Relay(farm.address("gateway-0"), up=hold).address)
    undo = slow.spawn("undo", "kh://media/a", f"--version={good}")
    need(has_begun.wait(20), "the undo does not connect")
    farm.put("kh://media/a", "newer")
    is_written.set()
    code = undo.wait(40)
    holds = need(farm.text("kh://media/a"), "the name cannot be read")
    return holds != "newer", f"the undo exits with {code}, and the name holds {holds!r}"


main(scenario)
