"""Where the time went in one build's run of the farm, from what `sample.py` recorded."""

import json
import re
import statistics
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .summary import SMALL, histogram, in_ms, percentile

ROLES = {"catalog": "Catalog", "gateway": "Gateways", "storage": "Storage", "bench": "Clients"}
BUSY, IDLE, STOLEN = (0, 1, 2, 5, 6), (3, 4), (7,)
"""Places among the ticks of /proc/stat."""
USER, KERNEL, WAITED, WOKEN = range(4)
"""Places among a program's figures."""


@dataclass(frozen=True)
class Span:
    """One machine, from one sample to a later one. Every figure is for a second."""

    first: Any
    last: Any

    @property
    def role(self) -> str:
        names = [name.split("-")[0] for name in self.first["nodes"]]
        return next((it for it in ROLES if it in names), "bench")

    @property
    def seconds(self) -> float:
        return float(self.last["at"] - self.first["at"])

    def rise(self, pattern: str) -> Counter[str]:
        """Of each metric that matches, over the whole span."""
        found: Counter[str] = Counter()
        for node, after in self.last["nodes"].items():
            before = self.first["nodes"][node]
            found.update(
                {k: v - before.get(k, 0) for k, v in after.items() if re.match(pattern, k)}
            )
        return found

    def rate(self, pattern: str) -> float:
        return sum(self.rise(pattern).values()) / self.seconds

    def percent(self, places: Iterable[int]) -> float:
        used = [b - a for a, b in zip(self.first["ticks"], self.last["ticks"], strict=True)]
        return float(100 * sum(used[at] for at in places) / sum(used))

    def each(self, kind: str, *places: int) -> dict[str, float]:
        """Of each program, link or disk."""
        return {
            name: sum(self.last[kind][name][at] - old[at] for at in places) / self.seconds
            for name, old in self.first[kind].items()
            if name in self.last[kind]
        }

    def ours(self, *places: int) -> float:
        return self.each("programs", *places).get(self.role, 0)

    def computing(self) -> float:
        return float(self.ours(USER, KERNEL) / self.first["cores"])

    def in_the_kernel(self) -> float:
        """A program that began within the span counts as idle."""
        return 100 * self.ours(KERNEL) / (self.ours(USER, KERNEL) or 1)

    def others_waiting(self) -> float:
        """Of the other program that waits most, such as a tunnel."""
        waits = self.each("programs", WAITED)
        return max((it for name, it in waits.items() if name != self.role), default=0) / 1000

    def packets(self) -> float:
        return self.each("links", 1)[self.first["link"]]


MACHINE: dict[str, Callable[[Span], float]] = {
    "Computing: our program, % of the cores": Span.computing,
    "... of which in the kernel, %": Span.in_the_kernel,
    "Sending: tunnels, interrupts and all else, %": lambda it: it.percent(BUSY) - it.computing(),
    "Stolen by the host, %": lambda it: it.percent(STOLEN),
    "Idle, %": lambda it: it.percent(IDLE),
    "The disk has work, % of the time": lambda it: max([0, *it.each("disks", 0).values()]) / 10,
    "Our threads that wait for a core": lambda it: it.ours(WAITED) / 1000,
    "... and another program's": Span.others_waiting,
    "Our wake-ups, thousands a second": lambda it: it.ours(WOKEN) / 1000,
    "Packets in and out, thousands a second": lambda it: it.packets() / 1000,
}
WAITS = [
    ("A small get, in its gateway", "gateway", "small_request_duration_seconds", 'operation="get"'),
    ("... a read of the catalog", "gateway", "catalog_client_read_duration_seconds", ""),
    ("... any read, in a storage node", "storage", "storage_read_duration_seconds", ""),
    ("A small put, in its gateway", "gateway", "small_request_duration_seconds", 'operation="put"'),
    ("... any sync, in a storage node", "storage", "storage_sync_seconds", ""),
    ("... a commit", "gateway", "catalog_client_commit_duration_seconds", ""),
    ("... a sync, in a catalog member", "catalog", "catalog_sync_duration_seconds", ""),
]


def spread(values: Iterable[float], low_is_bad: bool = False) -> str:
    """The median, the 90th percentile and the worst."""
    ordered = sorted(values, reverse=low_is_bad)
    chosen = [ordered[min(len(ordered) - 1, int(at * len(ordered)))] for at in (0.5, 0.9, 1)]
    return "; ".join(f"{it:.{int(max(chosen) < 20)}f}" for it in chosen)


def latency(spans: list[Span], name: str, labels: str) -> str:
    """The p50 and p99 of a histogram in ms, interpolated within buckets that double."""
    counts: Counter[float] = Counter()
    for it in spans:
        for key, count in it.rise(f"{name}_bucket.*{labels}").items():
            counts[float(re.findall(r'le="([^"]*)"', key)[0])] += count
    found = []
    for wanted in 0.5 * counts[float("inf")], 0.99 * counts[float("inf")]:
        edge = min(it for it in counts if counts[it] >= wanted)
        below = counts[edge / 2]
        within = (wanted - below) / (counts[edge] - below) if counts[edge] > below else 1
        found.append(edge / 2 * (1 + within))
    return "; ".join(f"{1000 * it:.1f}" for it in found)


def print_row(*cells: str) -> None:
    print("|", " | ".join(cells), "|")


def print_head(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


def print_machines(spans: dict[str, list[Span]]) -> None:
    print_head("Of each machine", *ROLES.values())
    for label, measure in MACHINE.items():
        print_row(label, *(spread(map(measure, it), "Idle" in label) for it in spans.values()))
    cores = [sum(it.ours(USER, KERNEL) for it in same) / 100 for same in spans.values()]
    print_row("Our cores, in all", *(f"{it:.0f}" for it in cores))
    carried = [it.rate(r"(up|down)loaded_bytes_total") / 1e6 for it in spans["gateway"]]
    stolen = [it.percent(STOLEN) for it in spans["gateway"]]
    print(f"\nGateways carried {sum(carried):.0f} MB/s: {spread(carried, low_is_bad=True)} each.")
    print(f"That goes with their stolen CPU by {statistics.correlation(carried, stolen):.2f}.")
    print(f"The servers used {1000 * sum(cores[:3]) / sum(carried):.1f} CPU-seconds for each GB.")


def print_waits(spans: dict[str, list[Span]], seconds: dict[str, list[Any]], trips: Any) -> None:
    print_head("Wait, ms", "p50; p99")
    for name, machines in seconds.items():
        each = spread(1000 * percentile(histogram(it), 0.99) for it in machines)
        whole = in_ms(histogram([second for it in machines for second in it]), 0.5, 0.99)
        print_row(f"`{name}`, at its client", f"{whole} (each machine's p99: {each})")
    for label, role, name, labels in WAITS:
        print_row(label, latency(spans[role], name, labels))
    for role in "catalog", "storage":
        for place, ends in (1, "programs"), (2, "kernels"):
            times = [(it[place] / 1000, 1) for it in trips if it[0] == role]
            print_row(f"A plain round trip to {role}, between {ends}", in_ms(times, 0.5, 0.99))


def phase(title: str, machines: list[Any], reports: list[Any], since: int, until: int) -> None:
    start = reports[0]["start_unix_s"]
    inside = [
        [it for it in samples if since <= it["at"] - start <= until and all(it["nodes"].values())]
        for samples in machines
    ]
    every = [Span(samples[0], samples[-1]) for samples in inside if len(samples) > 1]
    spans = {role: [it for it in every if it.role == role] for role in ROLES}
    seconds = {
        name: [it["classes"][name]["seconds"][since:until] for it in reports] for name in SMALL
    }
    trips = [trip for samples in inside for it in samples[1:] for trip in it["trips"]]
    print(f"\n### {title}")
    print_machines(spans)
    print_waits(spans, seconds, trips)


def table(turns: list[Path]) -> None:
    """Each of `turns` is one machine's folder of the same build."""
    machines = [[json.loads(line) for line in (it / "samples.jsonl").open()] for it in turns]
    control, farm = (
        [json.loads(file.read_text()) for it in turns for file in it.glob(f"{name}.json")]
        for name in ("control", "farm")
    )
    end = int(farm[0]["duration_s"])
    drop = next((int(it["at_s"]) for it in farm[0]["reconnects"]), end)
    phase("Small operations alone", machines, control, 0, int(control[0]["duration_s"]))
    phase("The whole load", machines, farm, 0, drop)
    if drop < end:
        phase("After every connection is dropped", machines, farm, drop, end)
