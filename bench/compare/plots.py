"""Results as pictures: a bar for each median, and a dot for each run."""

from pathlib import Path
from statistics import median

from matplotlib import rc_context
from matplotlib.figure import Figure

from .figures import FIGURES, number, values
from .systems import SYSTEMS
from .tables import distinct, select

COLOURS = {
    "keelhaul": "#1f6f9f",
    "keelhaul-s3": "#6fa8c9",
    "ceph": "#c9a0a0",
    "minio": "#d9c08a",
    "seaweedfs": "#a9c2a0",
}

MIXES = ["farm-mix", "farm-peak", "one-connection"]

# Each plot's panels, as (workload, figure).
PLOTS = {
    "small-reads": [(workload, "get_p99_ms") for workload in MIXES],
    "small-writes": [(workload, "put_p99_ms") for workload in MIXES],
    "cost-of-an-operation": [("small-put", "cpu_us_op"), ("small-get", "cpu_us_op")],
    "cost-of-a-byte": [(workload, "cpu_s_gb") for workload in ["bulk-put", "bulk-get", "farm-mix"]],
    "gateway-memory": [(workload, "peak_mib") for workload in MIXES],
}


def draw_all(trials: list[dict], folder: Path) -> list[Path]:
    paths = []
    for name, panels in PLOTS.items():
        panels = [(w, key) for w, key in panels if values(select(trials, workload=w), key)]
        if not panels:
            continue
        figure = Figure(figsize=(3.9 * len(panels), 3.2), layout="constrained")
        for axes, (workload, key) in zip(figure.subplots(1, len(panels), squeeze=False)[0], panels):
            draw_panel(axes, select(trials, workload=workload), key)
            axes.set_title(workload)
        paths.append(folder / f"{name}.svg")
        # The same results should give the same file.
        with rc_context({"svg.hashsalt": name, "svg.fonttype": "none"}):
            figure.savefig(paths[-1], metadata={"Date": None})
    return paths


def draw_panel(axes, trials: list[dict], key: str) -> None:
    is_latency = key.endswith("_ms")
    for system in distinct(trials, "system"):
        for control in [False, True] if is_latency else [False]:
            runs = select(trials, system=system, control=control)
            label = SYSTEMS[system].TITLE + (" control" if control else "")
            if found := values(runs, key):
                axes.barh(label, median(found), color=COLOURS[system], alpha=0.4 if control else 1)
                axes.plot(found, [label] * len(found), "k.", markersize=4)
                axes.annotate(f"  {number(median(found))}", (max(found), label), va="center")
            elif runs:
                axes.barh(f"{label} (failed)", 0)
    if is_latency:
        axes.set_xscale("log")
        axes.set_xlim(left=0.1)
    axes.invert_yaxis()
    axes.set_xlabel(FIGURES[key].title)
    axes.spines[["top", "right"]].set_visible(False)
