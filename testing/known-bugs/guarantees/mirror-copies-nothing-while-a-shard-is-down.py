"""While one shard of its source is down, a mirror copies nothing, not even the other shards' names.

Promise 292. Right: the writes that succeed are copied. In the control no shard is down.
"""

# Takes about 40 s.

import contextlib
from pathlib import Path

from scene import CONTROL, Cluster, library, main, need, until


def scenario(work: Path) -> tuple[bool, str]:
    east, west = Cluster(work, "--catalog-shards=2", name="east"), Cluster(work, name="west")
    east.must("bucket", "set", "kh://media", "--feed")
    east.spawn("mirror", "kh://media", "kh://media", "--dest-config", west.config)
    east.put("kh://media/first", "1")
    need(until(lambda: west.text("kh://media/first"), 30), "the mirror does not start")
    if not CONTROL:
        east.kill("catalog-1-")
    keelhaul, saved = library(), set()
    source, dest = keelhaul.Client(str(east.config), timeout=1), keelhaul.Client(str(west.config))
    for name in (f"{number}/film" for number in range(12)):
        with contextlib.suppress(keelhaul.Error):
            source.put("media", name, b"2")
            saved.add(name)
    need(saved, "no write succeeds")

    def lacking() -> set[str]:
        return saved - {it.name for it in dest.list("media")}

    until(lambda: not lacking(), 20)
    left = lacking()
    return bool(left), f"{len(left)} of {len(saved)} writes are not copied within 20 s"


main(scenario)
