"""Draws a month's table: python3 -m bench.month.plot month.csv month.svg. It needs matplotlib."""

import csv
import itertools
import sys
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure

PANELS = {
    "Full, %": {
        "hdd_percent": "spinning disks",
        "fullest_hdd_percent": "the fullest of them",
        "ssd_percent": "solid-state disks",
    },
    "Resident memory, MiB": {
        "gateway_mib": "a gateway",
        "catalog_mib": "a catalog member",
        "storage_mib": "a storage node",
        "keeper_mib": "a keeper",
    },
    "Small p99, ms\n(the worst second of five)": {
        "worst_put_p99_ms": "puts",
        "worst_get_p99_ms": "gets",
    },
}


def draw(table: Path, picture: Path) -> None:
    rows = list(csv.DictReader(table.read_text().splitlines()))
    times = [float(row["turnover"]) for row in rows]
    figure = Figure(figsize=(10, 7), layout="constrained")
    panels = figure.subplots(len(PANELS), sharex=True)
    for axes, (title, lines) in zip(panels, PANELS.items(), strict=True):
        for name, label in lines.items():
            axes.plot(times, [float(row[name] or "nan") for row in rows], label=label, linewidth=1)
        axes.set_ylabel(title)
        axes.legend(loc="center left", bbox_to_anchor=(1, 0.5), frameon=False)
        axes.spines[["top", "right"]].set_visible(False)
    for stage, group in itertools.groupby(range(len(rows) - 1), lambda at: rows[at]["stage"]):
        if stage and (places := list(group)):
            start, end = times[places[0]], times[places[-1] + 1]
            panels[0].text((start + end) / 2, 4, stage, rotation=90, ha="center", fontsize=9)
            for axes in panels:
                axes.axvspan(start, end, facecolor="0.92", edgecolor="white")
    panels[0].set_ylim(0, 100)
    panels[1].set_ylim(bottom=0)
    panels[2].set_yscale("log")
    panels[2].set_xlabel("Turnovers since the disks were full")
    with rc_context({"svg.hashsalt": "month", "svg.fonttype": "none"}):
        figure.savefig(picture, metadata={"Date": None})


draw(*map(Path, sys.argv[1:]))
