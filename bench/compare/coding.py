"""What erasure coding and bursts cost and save, on seven storage nodes.

Each row is a short run on a new cluster. Its floor, if it has one, is measured just before it.
"""

import contextlib
import json
import os
import re
import signal
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from . import faults, floor, sizes, usage
from .figures import digest
from .plans import SMALL_ONLY, standard
from .processes import Failed, pinned, run
from .systems import keelhaul
from .systems.common import Cluster, Setup
from .trial import Rig, load, wait_for

Figures = dict[str, float]

# The disk's bytes for each of an upload's, as 4+2.
CODED_BYTES = 1.5

NO_CACHE = "gateway.cache=0B"
COUNTERS_PERIOD_S = 0.25
DEGRADED = standard("degraded").file
# The farm's paced uploads begin within 5 s, and then fill a stripe every 21 s.
STEADY_FARM = ("--warmup=26s", "--duration=21s")

CALM_S, REBUILD_S = 6, 12


@dataclass(frozen=True)
class Bench:
    """A running cluster, and the ways to load it."""

    rig: Rig
    cluster: Cluster
    folder: Path
    nodes: list[dict]

    def of_role(self, role: str) -> list[dict]:
        return [node for node in self.nodes if node["role"] == role]

    def command(self, workload: Path, *flags: object) -> list[str]:
        words = [self.rig.keelhaul, "bench", workload, *self.cluster.flags, *flags]
        return pinned([*words, "--json", self.folder / "report.json"], self.rig.client_cores)

    def report(self) -> dict:
        report = json.loads((self.folder / "report.json").read_text())
        for field in ("wrong", "errors", "unfinished"):
            if count := sum(row[field] for row in report["classes"].values()):
                raise Failed(f"{field}: {count}")
        return report

    def measure(self, workload: Path, *flags: object) -> Figures:
        """The usual figures, and what the cluster wrote and kept of each byte that reached it."""
        counters: dict[str, usage.Series] = defaultdict(usage.Series)

        def read_counters() -> None:
            with contextlib.suppress(OSError):
                for name, value in self.counters().items():
                    counters[name].add(time.time(), value)

        with usage.repeated(read_counters, COUNTERS_PERIOD_S):
            flags = [workload, *flags, *self.rig.flags]
            measured = load(self.rig, self.cluster, flags, self.folder, show=False)
        report = self.report()
        start = report["start_unix_s"]
        rise = {name: it.rise(start, start + report["duration_s"]) for name, it in counters.items()}
        uploaded = max(rise.pop("uploaded"), 1)
        figures = digest(measured | {"burst_s": None})["figures"]
        puts = [row["bytes"] for name, row in report["classes"].items() if name.endswith("-put")]
        figures["arrived"] = 100 * uploaded / max(sum(puts), 1)
        return figures | {name: amount / uploaded for name, amount in rise.items()}

    def counters(self) -> Figures:
        return {
            "uploaded": total(self.of_role("gateway"), "uploaded_bytes_total"),
            "at_rest": total(self.of_role("storage"), "storage_used_bytes"),
            "written": usage.written_bytes(self.folder),
        }

    def kill_a_storage_node(self) -> list[dict]:
        """Returns the others."""
        victim, *others = self.of_role("storage")
        os.kill(victim["pid"], signal.SIGKILL)
        return others


@contextlib.contextmanager
def started(rig: Rig, *settings: str, gateways: int = 1) -> Iterator[Bench]:
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder, settings = Path(name), [*settings, *rig.settings]
        setup = Setup(
            rig.keelhaul, folder, rig.server_cores, gateways, rig.gateway_memory, settings
        )
        with keelhaul.start(setup) as cluster:
            yield Bench(rig, cluster, folder, keelhaul.nodes(rig.keelhaul, folder))


def total(nodes: list[dict], metric: str) -> float:
    sample = re.compile(rf"^keelhaul_{metric} (\S+)", re.MULTILINE)
    return sum(float(it) for node in nodes for it in sample.findall(faults.ask(node, "metrics")))


def pick(figures: Figures, *keys: str) -> Figures:
    return {key: figures[key] for key in keys}


def put(rig: Rig) -> Figures:
    disk_mb_s, relay = floor.write_speed(rig.scratch) / 1e6, floor.relay(rig, "put_coded")
    with started(rig) as bench:
        figures = bench.measure(standard("bulk-put").file, "--warmup=1s", "--duration=4s")
    return pick(figures, "mb_s", "cpu_s_gb", "written") | {
        "percent_of_disk": 100 * CODED_BYTES * figures["mb_s"] / disk_mb_s,
        "over_relay": figures["cpu_s_gb"] / relay["cpu_s_gb"],
    }


def get(rig: Rig) -> Figures:
    relay = floor.relay(rig, "get")
    with started(rig, NO_CACHE) as bench:
        # The warm-up brings the objects into the page cache, where the relay's are.
        figures = bench.measure(standard("bulk-get").file, "--warmup=4s", "--duration=3s")
    return pick(figures, "mb_s", "cpu_s_gb") | {
        "over_relay": figures["cpu_s_gb"] / relay["cpu_s_gb"]
    }


def alone(rig: Rig) -> Figures:
    relay = floor.relay(rig, "one_lane")
    with started(rig, NO_CACHE) as bench:
        file, fields = bench.folder / "alone.toml", {"op": "get", "count": 4, "prefill": "true"}
        file.write_text(sizes.WORKLOAD.format(size=sizes.LONG, seconds=3, **fields))
        mb_s = bench.measure(file, "--warmup=3s")["mb_s"]
    return {"mb_s": mb_s, "percent_of_lane": 100 * mb_s / relay["mb_s"]}


def farm(rig: Rig) -> Figures:
    with started(rig) as bench:
        figures = bench.measure(standard("farm-mix").file, *STEADY_FARM)
    waits = ("get_p99_ms", "put_p99_ms", "sync_p99_ms")
    return pick(figures, "cpu_s_gb", "at_rest", "written", *waits, "delivered", "arrived")


def peak(rig: Rig) -> Figures:
    file, timing = standard("farm-peak").file, ("--warmup=2s", "--duration=8s")
    with started(rig) as bench:
        control = bench.measure(file, *timing, *SMALL_ONLY)
        figures = bench.measure(file, *timing)
    return pick(figures, "get_p99_ms", "put_p99_ms", "sync_p99_ms", "delivered") | {
        "put_over_control": figures["put_p99_ms"] / control["put_p99_ms"]
    }


def ranges(rig: Rig) -> Figures:
    """Repair would begin a minute after the node's death, which is after the run."""

    def p99_ms() -> float:
        run(*bench.command(DEGRADED, "--only=range", "--no-prefill"))
        return bench.report()["classes"]["range"]["p99_ms"]

    with started(rig, NO_CACHE) as bench:
        # Otherwise the first run would read from the disk, and leave the cache warm for the second.
        run(*bench.command(DEGRADED, "--only=read-through"))
        healthy = p99_ms()
        bench.kill_a_storage_node()
        dead = p99_ms()
    return {"p99_ms": healthy, "dead_p99_ms": dead, "dead_over_healthy": dead / healthy}


def rebuild(rig: Rig) -> Figures:
    """Small operations before a node dies, and in the seconds in which others rebuild what it had."""
    rebuilt = usage.Series()
    with started(rig, faults.PROMPT_REPAIR) as bench:
        # Filled apart, so that it is known when the load starts.
        run(*bench.command(DEGRADED, "--warmup=0s", "--duration=1s"))
        timing = ("--warmup=2s", f"--duration={CALM_S + REBUILD_S}s", "--no-prefill")
        with faults.running([bench.command(DEGRADED, *SMALL_ONLY, *timing)]) as [client]:
            time.sleep(2 + CALM_S + 0.5)
            others = bench.kill_a_storage_node()

            def read_rebuilt() -> None:
                rebuilt.add(time.time(), faults.repaired_bytes(others))

            with usage.repeated(read_rebuilt, COUNTERS_PERIOD_S):
                wait_for(client, bench.folder)
        report = bench.report()
    start = report["start_unix_s"]
    moved = {n: rebuilt.rise(start + n, start + n + 1) for n in range(CALM_S, CALM_S + REBUILD_S)}
    if not (busy := [second for second, amount in moved.items() if amount > 0]):
        raise Failed("nothing was rebuilt")
    figures = {"seconds": len(busy), "mb_s": sum(moved.values()) / len(busy) / 1e6}
    for op in ("get", "put"):
        seconds = report["classes"][f"small-{op}"]["seconds"]
        during = faults.quantile_ms([seconds[second] for second in busy], 0.99)
        figures[f"{op}_p99_ms"] = during
        figures[f"{op}_over_calm"] = during / faults.quantile_ms(seconds[:CALM_S], 0.99)
    return figures


ROWS: dict[str, Callable[[Rig], Figures]] = {
    row.__name__: row for row in (put, get, alone, farm, peak, ranges, rebuild)
}
