"""A table of a run, from the output of all its machines."""

import functools
import itertools
import json
import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

HEAD = (
    "| Turn | Load | MB/s: at clients; at gateways | Least share of a class "
    "| Gets: p50; p99; worst | Puts: p50; p99; worst | Errors "
    "| Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |"
)
SMALL = ("small-get", "small-put")


def percentile(pairs: list[tuple[float, int]], share: float) -> float:
    """Of values that each have a count."""
    left = share * sum(count for _, count in pairs)
    for value, count in sorted(pairs):
        left -= count
        if left <= 0:
            return value
    return float("nan")


def in_ms(pairs: list[tuple[float, int]], *shares: float) -> str:
    return "; ".join(f"{1000 * percentile(pairs, it):.1f}" for it in shares)


def histogram(seconds: list[Any]) -> list[tuple[float, int]]:
    return [(us / 1e6, count) for it in seconds for us, count in it.get("latency_us", [])]


def latencies(reports: list[Any], name: str) -> list[tuple[float, int]]:
    return histogram([it for report in reports for it in report["classes"][name]["seconds"]])


def logged(turns: list[Path], pattern: str, start: float, end: float) -> set[str]:
    """The distinct matches, among the lines that the servers logged in that time."""
    found = set()
    for log in (log for turn in turns for log in turn.glob("*-*.log")):
        for line in log.read_text().splitlines():
            match = re.search(pattern, line)
            if match and start <= datetime.fromisoformat(line.split()[0]).timestamp() <= end:
                found.add(match[0])
    return found


@functools.cache
def record(machine: Path) -> list[Any]:
    """A power cut may have left half a line."""
    lines = (machine / "machine.jsonl").read_text().splitlines()
    return [json.loads(it) for it in lines if it.count("{") == 1 and it.endswith("}")]


def carried(machine: Path, start: float, end: float) -> float:
    """The bytes that its gateway counted in that time. A restart begins its count again."""
    counts = [it["carried"] for it in record(machine) if it.get("carried", [None])[0] is not None]
    return sum(
        (after - before) * max(0.0, min(end, until) - max(start, since)) / (until - since)
        for (before, since), (after, until) in itertools.pairwise(counts)
        if after > before
    )


def machines_row(machines: list[Path], start: float, end: float) -> list[str]:
    trips, syncs, busy, stolen = [], [], [0.0], [0.0]
    for machine in machines:
        samples = [it for it in record(machine) if start - 1 <= it["at"] <= end]
        trips += [(trip, 1) for it in samples for trip in it["trips"]]
        syncs += [(it["sync"], 1) for it in samples if not it["trips"]]
        if len(samples) > 1:
            ticks = [b - a for a, b in zip(samples[0]["ticks"], samples[-1]["ticks"], strict=True)]
            busy.append(1 - sum(ticks[3:5]) / sum(ticks))
            stolen.append(ticks[7] / sum(ticks))
    return [in_ms(trips, 0.5, 0.99), in_ms(syncs, 0.99), f"{max(busy):.0%}; {max(stolen):.0%}"]


@dataclass(frozen=True)
class Run:
    """One load of one turn."""

    turn: str
    load: str
    reports: dict[Path, Any]
    """Of each client machine that ended in time."""
    start: float
    end: float


def runs(machines: list[Path]) -> Iterator[Run]:
    found = {(it.stem, it.parent.name) for machine in machines for it in machine.glob("*/*.json")}
    for load, turn in sorted(found):
        files = {it: it / turn / f"{load}.json" for it in machines}
        reports = {it: json.loads(file.read_text()) for it, file in files.items() if file.exists()}
        first = next(iter(reports.values()))
        start = first["start_unix_s"]
        yield Run(turn, load, reports, start, start + first["duration_s"])


def least_share(reports: list[Any]) -> str:
    """Of the bytes that a class offered. Those that stall offer none."""
    shares = []
    for name in reports[0]["classes"]:
        parts = [it["classes"][name] for it in reports]
        if offered := sum(it["offered_bytes"] or 0 for it in parts):
            shares.append((sum(it["bytes"] for it in parts) / offered, name))
    return "{:.0%} ({})".format(*min(shares))


def row(machines: list[Path], run: Run) -> list[str]:
    turns = [machine / run.turn for machine in machines]
    late = sum((it / "client.log").exists() for it in turns) - len(run.reports)
    reports, megas = list(run.reports.values()), (run.end - run.start) * 1e6
    classes = [it for report in reports for it in report["classes"].values()]
    elections = logged(turns, r"the shard's leader.*term.\d+", run.start, run.end)
    downs = logged(turns, r".*storage link is down", run.start, run.end)
    at_gateways = sum(carried(it, run.start, run.end) for it in machines)
    return [
        run.turn,
        run.load + (f", but {late} clients did not end in time" if late else ""),
        f"{sum(it['bytes'] for it in classes) / megas:.0f}; {at_gateways / megas:.0f}",
        least_share(reports),
        *(in_ms(latencies(reports, it), 0.5, 0.99, 1) for it in SMALL),
        str(sum(it["errors"] + it["wrong"] for it in classes)),
        f"{len(elections)}; {len(downs)}",
        *machines_row(machines, run.start, run.end),
    ]


def summarise(machines: list[Path]) -> None:
    """Times are in ms. Of the shares of CPU, each is the highest of any machine."""
    print(HEAD, "|---" * (HEAD.count("|") - 1) + "|", sep="\n")
    for run in runs(machines):
        print("|", " | ".join(row(machines, run)), "|")


def each_second(machines: list[Path]) -> None:
    print("turn,load,unix_s,gateways_mb,get_p99_ms,put_p99_ms,errors")
    for run in runs(machines):
        classes = [report["classes"] for report in run.reports.values()]
        for second in range(int(run.end - run.start)):
            at = run.start + second
            megas = sum(carried(it, at, at + 1) for it in machines) / 1e6
            small = [[part[name]["seconds"][second] for part in classes] for name in SMALL]
            p99s = [in_ms(histogram(it), 0.99) for it in small]
            errors = sum(it["seconds"][second]["errors"] for p in classes for it in p.values())
            print(run.turn, run.load, f"{at:.1f}", f"{megas:.0f}", *p99s, errors, sep=",")


def each_machine(machines: list[Path]) -> None:
    print("turn,load,machine,get_p99_ms,put_p99_ms,round_trip_ms,sync_p99_ms,busy_and_stolen")
    for run in runs(machines):
        for number, machine in enumerate(machines):
            reports = [run.reports[machine]] if machine in run.reports else []
            p99s = [in_ms(latencies(reports, it), 0.99) for it in SMALL]
            cells = [*p99s, *machines_row([machine], run.start, run.end)]
            print(run.turn, run.load, number, *("" if "nan" in it else it for it in cells), sep=",")
