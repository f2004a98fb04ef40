"""A table of a run, from the output of all its machines."""

import json
import re
from datetime import datetime
from pathlib import Path
from typing import Any

HEAD = (
    "| Turn | Load | Delivered, MB/s | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors "
    "| Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |"
)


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


def latencies(reports: list[Any], name: str) -> list[tuple[float, int]]:
    seconds = [it for report in reports for it in report["classes"][name]["seconds"]]
    return [(us / 1e6, count) for it in seconds for us, count in it.get("latency_us", [])]


def logged(turns: list[Path], pattern: str, start: float, end: float) -> set[str]:
    """The distinct matches, among the lines that the servers logged in that time."""
    found = set()
    for log in (log for turn in turns for log in turn.glob("*-*.log")):
        for line in log.read_text().splitlines():
            match = re.search(pattern, line)
            if match and start <= datetime.fromisoformat(line.split()[0]).timestamp() <= end:
                found.add(match[0])
    return found


def machines_row(machines: list[Path], clients: list[Path], start: float, end: float) -> list[str]:
    trips, syncs, busy, stolen = [], [], [0.0], [0.0]
    for machine in machines:
        lines = map(json.loads, (machine / "machine.jsonl").read_text().splitlines())
        samples = [it for it in lines if start <= it["at"] <= end - 1]
        trips += [(trip, 1) for it in samples for trip in it["trips"] if machine in clients]
        syncs += [(it["sync"], 1) for it in samples if machine not in clients]
        if len(samples) > 1:
            ticks = [b - a for a, b in zip(samples[0]["ticks"], samples[-1]["ticks"], strict=True)]
            busy.append(1 - sum(ticks[3:5]) / sum(ticks))
            stolen.append(ticks[7] / sum(ticks))
    return [in_ms(trips, 0.5, 0.99), in_ms(syncs, 0.99), f"{max(busy):.0%}; {max(stolen):.0%}"]


def row(machines: list[Path], turn: str, load: str) -> list[str]:
    turns = [machine / turn for machine in machines]
    clients = [it.parent for it in turns if (it / "client.log").exists()]
    files = [client / turn / f"{load}.json" for client in clients]
    if not all(map(Path.exists, files)):
        return [turn, load, "a client did not end in time"]
    reports = [json.loads(it.read_text()) for it in files]
    start = reports[0]["start_unix_s"]
    end = start + reports[0]["duration_s"]
    classes = [it for report in reports for it in report["classes"].values()]
    elections = logged(turns, r"the shard's leader.*term.\d+", start, end)
    downs = logged(turns, r".*storage link is down", start, end)
    return [
        turn,
        load,
        f"{sum(it['bytes'] for it in classes) / (end - start) / 1e6:.0f}",
        *(in_ms(latencies(reports, it), 0.5, 0.99, 1) for it in ("small-get", "small-put")),
        str(sum(it["errors"] + it["wrong"] for it in classes)),
        f"{len(elections)}; {len(downs)}",
        *machines_row(machines, clients, start, end),
    ]


def summarise(machines: list[Path]) -> None:
    """Times are in ms. Of the shares of CPU, each is the highest of any machine."""
    print(HEAD, "|---" * (HEAD.count("|") - 1) + "|", sep="\n")
    runs = {(it.stem, it.parent.name) for machine in machines for it in machine.glob("*/*.json")}
    for load, turn in sorted(runs):
        print("|", " | ".join(row(machines, turn, load)), "|")
