"""Joins the load's report with the samples, and judges the month."""

import csv
import math
from pathlib import Path
from statistics import median

from ..disks.site import Json

FULL = 85

# How far the last turnover may be from an earlier one.
MOST_POINTS_OF_SPACE = 2
MOST_MEMORY_RATIO = 1.15
MOST_P99_RATIO = 1.5

SPACE = ["hdd_percent", "ssd_percent"]
MEMORY = ["gateway_mib", "storage_mib", "catalog_mib", "keeper_mib"]
P99 = ["get_p99_ms", "put_p99_ms"]
SHOWN = [*SPACE, "live_percent", "coded_percent", *MEMORY, "catalog_folder_mib", *P99]


def rows_of(report: Json, samples: list[Json], plan: Json) -> list[Json]:
    """One for each sample, with the seconds up to the next. The disks fill before turnover 0."""
    rows = []
    starts = [max(0, round(it["at"] - report["start_unix_s"])) for it in samples]
    for sample, start, end in zip(samples, starts, starts[1:], strict=False):
        seconds = {name: it["seconds"][start:end] for name, it in report["classes"].items()}
        if not seconds["slow-put"]:
            continue
        turnover = (sample["at"] - plan["full_at"]) / plan["turnover_s"]
        row = {"second": start, "turnover": turnover, **sample["figures"]}
        for name in "get", "put":
            waits = [it["p99_ms"] or 0 for it in seconds[f"small-{name}"]]
            row |= {f"{name}_p99_ms": median(waits), f"worst_{name}_p99_ms": max(waits)}
        rows.append({name: round(it, 2) for name, it in row.items()} | {"stage": sample["stage"]})
    return rows


def medians(rows: list[Json], turnover: int) -> dict[str, float]:
    within = [row for row in rows if math.floor(row["turnover"]) == turnover]
    return {name: median(row[name] for row in within if name in row) for name in SHOWN}


def drifts(turnovers: list[dict[str, float]]) -> list[str]:
    """Memory is compared with the turnover before the first loss, since restarts have reset it."""
    first, restarted, last = turnovers[0], turnovers[len(turnovers) * 3 // 10], turnovers[-1]
    found = [(it, first) for it in SPACE if abs(last[it] - first[it]) > MOST_POINTS_OF_SPACE]
    found += [(it, restarted) for it in MEMORY if last[it] > restarted[it] * MOST_MEMORY_RATIO]
    found += [(it, first) for it in P99 if last[it] > first[it] * MOST_P99_RATIO]
    return [f"{name} drifted from {then[name]:.1f} to {last[name]:.1f}" for name, then in found]


def judge(report: Json, seen: list[Json], table: Path) -> list[str]:
    """Prints each turnover's medians, writes every sample to `table`, and says what was missed."""
    plan = next(it for it in seen if "full_at" in it)
    rows = rows_of(report, [it for it in seen if "at" in it], plan)
    with table.open("w") as file:
        writer = csv.DictWriter(file, max(map(list, rows), key=len), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)

    turnovers = [medians(rows, number) for number in range(plan["turnovers"])]
    for name in SHOWN:
        print(f"{name:20}", *(f"{it[name]:7.1f}" for it in turnovers))
    misses = drifts(turnovers)
    if abs(turnovers[0]["hdd_percent"] - FULL) > MOST_POINTS_OF_SPACE:
        misses.append(f"the rule did not hold the disks at {FULL}%: change --keep")
    if any(row["lost_chunks"] for row in rows):
        misses.append("chunks were lost")
    for name, it in report["classes"].items():
        if failed := it["errors"] + it["wrong"] + it["unfinished"]:
            misses.append(f"{failed} calls of {name} failed: {it['reasons']}")
    return misses
