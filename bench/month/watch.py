"""Samples the cluster's space, memory and health while the month runs."""

import contextlib
import json
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean
from typing import Self

from ..compare.usage import status_bytes
from ..disks.site import Json, Site

PERIOD_S = 5


class Watch:
    """Writes a line of JSON for each sample."""

    def __init__(self, site: Site, path: Path) -> None:
        self.site, self.path, self.stage = site, path, ""
        self.paused, self.ended = threading.Lock(), threading.Event()

    def __enter__(self) -> Self:
        self.sampling = ThreadPoolExecutor().submit(self.keep_sampling)
        return self

    def __exit__(self, *_: object) -> None:
        self.ended.set()
        self.sampling.result()

    def enter(self, stage: str) -> None:
        print(time.strftime("%T"), stage or "calm", flush=True)
        self.stage = stage

    def note(self, **fields: object) -> None:
        with self.path.open("a") as file:
            file.write(json.dumps(fields) + "\n")

    def keep_sampling(self) -> None:
        while not self.ended.wait(PERIOD_S - time.time() % PERIOD_S):
            at, stage = time.time(), self.stage
            with self.paused:
                processes = list(self.site.processes().values())
            status = self.site.status()
            words = {name: status[name] for name in ("problems", "changes", "warnings", "work")}
            self.note(at=at, stage=stage, figures=space(status) | footprints(processes), **words)


def space(status: Json) -> dict[str, float]:
    disks = [node for node in status["nodes"] if "capacity_bytes" in node]
    live, capacity = (sum(it[name] for it in disks) for name in ("live_bytes", "capacity_bytes"))
    figures = {
        "live_percent": 100 * live / max(capacity, 1),
        "coded_percent": 100 * status["coded_bytes"] / max(status["bytes"], 1),
        "lost_chunks": status["lost_chunks"],
    }
    for it in status["capacity"]:
        figures[f"{it['class']}_percent"] = it["percent_full"]
        figures[f"fullest_{it['class']}_percent"] = it["fullest_percent"]
    return figures


def footprints(processes: list[Json]) -> dict[str, float]:
    """The mean resident memory of each role's processes, and the mean size of a catalog member's folder."""
    sizes = defaultdict(list)
    for it in filter(lambda it: it["pid"], processes):
        # It may be ending, or removing a file.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            sizes[f"{it['role']}_mib"].append(status_bytes(it["pid"], "VmRSS"))
            if it["role"] == "catalog":
                files = Path(it["data_dir"]).rglob("*")
                sizes["catalog_folder_mib"].append(sum(512 * it.stat().st_blocks for it in files))
    return {name: mean(values) / 2**20 for name, values in sizes.items()}
