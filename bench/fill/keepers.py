"""Times an audit and a collection with one keeper and with four, in turn, and prints JSON.

Each keeper has a core of its own, as it would on a machine of its own. The other nodes share the
rest, so it needs about twelve. A rate is taken from a tenth of the work to nine tenths.
"""

import argparse
import contextlib
import json
import os
import signal
import tempfile
import time
from pathlib import Path

from bench.fill.growth import Cluster, metric

KEEPERS = 4
FILL = """
name = "fill"
seed = 1
warmup = "0s"
duration = "1s"
clients = 4
connections_per_client = 4
class = [{{ name = "get", keys = "all", op = "get", streams = 1, rate = 1.0 }}]
keys = [{{ name = "all", count = {count}, prefill = true, size = {{ fixed = "128B" }} }}]
"""


class Crew(Cluster):
    def stop(self, role: str) -> None:
        for node in self.of(role):
            if node["pid"]:
                os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)
        self.start(role, 0)

    def start(self, role: str, count: int | None = None) -> None:
        for node in self.of(role)[:count]:
            self.run("cluster", "start", self.folder, node["name"])
        self.nodes = json.loads(self.run("cluster", "status", self.folder, "--json"))["nodes"]

    def pin(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        own = {node["name"]: {core} for node, core in zip(self.of("keeper"), cores, strict=False)}
        for node in filter(lambda it: it["pid"], self.nodes):
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), own.get(node["name"], cores[KEEPERS:]))

    def rate(self, keepers: int, counter: str, total: int) -> dict[str, float]:
        """Starts so many keepers. Gives their chunks a second, and each role's busy cores."""
        self.start("keeper", keepers)
        self.pin()
        nodes, marks = [it for it in self.nodes if it["pid"]], []
        for share in (0.1, 0.9, 1.0):
            while True:
                counts = (metric(it, counter) for it in nodes if it["role"] == "keeper")
                if (done := sum(counts)) >= share * total:
                    break
                time.sleep(0.05)
            mark = dict.fromkeys(("keeper", "catalog", "storage", "gateway"), 0.0)
            for node in nodes:
                mark[node["role"]] += time.clock_gettime((~node["pid"] << 3) | 2)
            marks.append((time.monotonic(), {"chunks": done, **mark}))
        (began, first), (ended, last), _ = marks
        return {name: round((last[name] - first[name]) / (ended - began), 1) for name in first}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/keelhaul"))
    parser.add_argument("--objects", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=8)
    args = parser.parse_args()
    settings = ["grace=1s", "audit_rate=100000", "share_after=100ms"]
    with tempfile.TemporaryDirectory() as scratch:
        crew = Crew(Path(scratch, "cluster"), args.binary.resolve())
        try:
            flags = [f"--set=keeper.{it}" for it in settings]
            crew.up(f"--catalog-shards={args.shards}", *flags, storage=6)
            more = KEEPERS - len(crew.of("keeper"))
            crew.run("cluster", "add", crew.folder, "keeper", f"--count={more}")
            crew.start("keeper", 0)
            (fill := crew.folder / "fill.toml").write_text(FILL.format(count=args.objects // 2))
            crew.stop("keeper")
            for keepers in (1, KEEPERS):
                crew.run("bench", fill, f"--bucket=for-{keepers}")
            for keepers in (1, KEEPERS) * 3:
                crew.stop("storage")
                crew.start("storage")
                rate = crew.rate(keepers, "keelhaul_keeper_audited_chunks_total", args.objects)
                print(json.dumps({"audit": keepers, **rate}), flush=True)
                crew.stop("keeper")
            for keepers in (1, KEEPERS):
                crew.run("rm", "-r", f"kh://for-{keepers}/")
                counter = "keelhaul_keeper_collected_chunks_total"
                rate = crew.rate(keepers, counter, args.objects // 2)
                print(json.dumps({"collection": keepers, **rate}), flush=True)
                crew.stop("keeper")
        finally:
            crew.run("cluster", "down", crew.folder, "--force")


if __name__ == "__main__":
    main()
