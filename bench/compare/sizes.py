"""One stream alone, with objects on each side of every size at which the path through the
servers changes. A cliff shows as a jump in time between neighbours."""

import json
import tempfile
from collections.abc import Iterator
from pathlib import Path

from . import floor
from .figures import number
from .processes import pinned, run
from .systems import keelhaul
from .systems.common import Setup
from .trial import Rig

# A block, a small chunk, a request to a storage node, and a chunk.
BOUNDARIES = [16 << 10, 256 << 10, 1 << 20, 32 << 20]

# Long enough that the start and the commit do not count.
LONG = 256 << 20

WORKLOAD = """
name = "sizes"
seed = {size}
warmup = "200ms"
duration = "{seconds}s"
clients = 1
connections_per_client = 1

[[keys]]
name = "objects"
count = {count}
prefill = {prefill}
popularity = "uniform"
size = {{ fixed = "{size}B" }}

[[class]]
name = "alone"
keys = "objects"
op = "{op}"
streams = 1
"""


def sweep(rig: Rig) -> Iterator[str]:
    coded = floor.write_speed(rig.scratch) / 1.5
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder = Path(name)
        setup = Setup(rig.keelhaul, folder, rig.server_cores, 1, rig.gateway_memory, rig.settings)
        with keelhaul.start(setup) as cluster:

            def alone(op: str, size: int, seconds: int) -> tuple[float, float]:
                """The median time in milliseconds, and bytes a second."""
                keys = {"count": 1, "prefill": "true"} if op == "get" else {}
                fields = {"count": 0, "prefill": "false"} | keys
                file, out = folder / "sizes.toml", folder / "report.json"
                file.write_text(WORKLOAD.format(op=op, size=size, seconds=seconds, **fields))
                command = [rig.keelhaul, "bench", file, *cluster.flags, *rig.flags, "--json", out]
                run(*pinned(command, rig.client_cores))
                report = json.loads(out.read_text())
                row = report["classes"]["alone"]
                return row["p50_ms"], row["bytes"] / report["duration_s"]

            for size in (edge + extra for edge in BOUNDARIES for extra in (0, 1)):
                put_ms, get_ms = (alone(op, size, 1)[0] for op in ("put", "get"))
                yield f"size={size} put_p50_ms={number(put_ms)} get_p50_ms={number(get_ms)}"
            up, down = (alone(op, LONG, 2)[1] for op in ("put", "get"))
            yield (
                f"size={LONG} put_mb_s={number(up / 1e6)} get_mb_s={number(down / 1e6)}"
                f" put_percent_of_disk={number(100 * up / coded)}"
            )
