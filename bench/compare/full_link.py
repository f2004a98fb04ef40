"""Draws small operations on a full link, beside MinIO's: python3 -m bench.compare.full_link RUNS PICTURE

RUNS is what `python3 -m bench.congested --json` has written for the scenes below. It needs matplotlib.
"""

import json
import sys
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib import rc_context
from matplotlib.figure import Figure

from .figures import number

LOADS = {"rack:0": "none", "rack:70": "70%", "rack:95": "95%", "rack:flat": "flat out"}
# Each store's colour, and what its scenes' names end with.
STORES = {"MinIO": ("#b8860b", ":minio"), "Keelhaul": ("#1f6f9f", "")}


def draw_panel(axes: Any, runs: list[dict[str, Any]], operation: str) -> None:
    """A line through the medians, and a dot for each run."""

    def times(scene: str) -> list[float]:
        return [run[operation][1] for run in runs if run["scene"] == scene]

    for store, (colour, suffix) in STORES.items():
        medians = []
        for scene, load in LOADS.items():
            p99s = times(scene + suffix)
            medians.append(median(p99s))
            axes.plot([load] * len(p99s), p99s, ".", color=colour)
            is_above = all(medians[-1] >= median(times(scene + it)) for _, it in STORES.values())
            axes.annotate(
                number(medians[-1]),
                (load, max(p99s) if is_above else min(p99s)),
                xytext=(0, 6 if is_above else -14),
                textcoords="offset points",
                ha="center",
                color=colour,
            )
        axes.plot(list(LOADS.values()), medians, color=colour, label=store)
    axes.set(title=f"p99 of small {operation}s, ms", xlabel="bulk on the link", yscale="log")
    axes.yaxis.set_major_formatter("{x:,g}")
    axes.margins(x=0.1, y=0.15)
    axes.spines[["top", "right"]].set_visible(False)


def draw(table: Path, picture: Path) -> None:
    runs = [json.loads(line) for line in table.read_text().splitlines()]
    figure = Figure(figsize=(8, 3.3), layout="constrained")
    gets, puts = figure.subplots(1, 2, sharey=True)
    draw_panel(gets, runs, "get")
    draw_panel(puts, runs, "put")
    gets.legend(frameon=False)
    with rc_context({"svg.hashsalt": "full-link", "svg.fonttype": "none"}):
        figure.savefig(picture, metadata={"Date": None} if picture.suffix == ".svg" else None)


if __name__ == "__main__":
    draw(*map(Path, sys.argv[1:]))
