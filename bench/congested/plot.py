"""Draws a table of scenes: python3 -m bench.congested.plot congested.csv congested.svg. It needs matplotlib."""

import csv
import sys
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure

SERIES = {
    "control_ms": ("with no bulk", "0.5", "|"),
    "paced_ms": ("beside paced bulk", "tab:blue", "o"),
    "unpaced_ms": ("beside bulk that only TCP limits", "tab:red", "x"),
}


def draw(table: Path, picture: Path) -> None:
    rows = list(csv.DictReader(table.read_text().splitlines()))
    figure = Figure(figsize=(8, 1.2 + 0.35 * len(rows)), layout="constrained")
    axes = figure.subplots()
    for column, (label, colour, marker) in SERIES.items():
        times = [float(row[column] or "nan") for row in rows]
        axes.scatter(times, [row["scene"] for row in rows], label=label, c=colour, marker=marker)
    axes.set_xscale("log")
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.set_xlabel("p99 of small gets, ms")
    axes.invert_yaxis()
    axes.grid(axis="y", color="0.92")
    axes.set_axisbelow(True)
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside upper center", ncols=len(SERIES), frameon=False)
    with rc_context({"svg.hashsalt": "congested", "svg.fonttype": "none"}):
        figure.savefig(picture, metadata={"Date": None})


draw(*map(Path, sys.argv[1:]))
