"""Results as Markdown."""

from pathlib import Path
from statistics import median

from .figures import FIGURES, number, values
from .systems import SYSTEMS

BEGIN = "<!-- `make bench` writes what follows. -->"
END = "<!-- End of what `make bench` writes. -->"

LEGEND = (
    "Each cell is the median of the rounds, then their range. No run is left out. An operation"
    " that fails waits longer than the run, so a percentile of that size means failures. A"
    " gateway's memory is resident plus kernel socket memory, of the largest gateway."
)

# The page has these figures. The saved results have all of them.
SHOWN = """get_p99_ms put_p99_ms delivered ops_s mb_s bulk_get_mb_s cpu_us_op cpu_s_gb peak_mib
reconnect_max_s errors wrong""".split()

# These figures get a row for the control as well.
CONTROLLED = ["get_p99_ms", "put_p99_ms", "bulk_get_mb_s"]


def select(trials: list[dict], **wanted: object) -> list[dict]:
    return [trial for trial in trials if all(trial[k] == v for k, v in wanted.items())]


def distinct(trials: list[dict], field: str) -> list:
    return list(dict.fromkeys(trial[field] for trial in trials if field in trial))


def cell(trials: list[dict], key: str) -> str:
    found = values(trials, key)
    if not found:
        return "failed" if any("failure" in trial for trial in trials) else ""
    return spread(found)


def spread(found: list[float]) -> str:
    least, most = number(min(found)), number(max(found))
    return least if least == most else f"{number(median(found))} ({least} to {most})"


def workload_table(trials: list[dict]) -> list[str]:
    systems = distinct(trials, "system")
    rows = [["", *(SYSTEMS[system].TITLE for system in systems)], ["---"] * (len(systems) + 1)]
    for key in SHOWN:
        for control in [False, True] if key in CONTROLLED else [False]:
            if values(select(trials, control=control), key):
                cells = [cell(select(trials, system=s, control=control), key) for s in systems]
                rows.append(["... in the control" if control else FIGURES[key].title, *cells])
    return ["| " + " | ".join(row) + " |" for row in rows]


def floor_table(floors: list[dict]) -> list[str]:
    titles = {
        "put_copies": "uploads, as three copies",
        "put_coded": "uploads, as 4+2",
        "get": "downloads",
        "one_lane": "one download alone",
    }
    rows = [["", "CPU, s/GB", "MB/s"], ["---"] * 3]
    for work, title in titles.items():
        cells = [spread([one[work][key] for one in floors]) for key in ("cpu_s_gb", "mb_s")]
        rows.append([title, *cells])
    return ["| " + " | ".join(row) + " |" for row in rows]


def troubles(trials: list[dict]) -> list[str]:
    """Every run that failed, and the commonest error of every run that had any."""
    lines = []
    for trial in trials:
        run = f"{SYSTEMS[trial['system']].TITLE}, round {trial['round']}"
        run += ", control" if trial["control"] else ""
        if "failure" in trial:
            lines.append(f"- {run}, failed: `{' '.join(trial['failure'].split())[:200]}`")
        elif "commonest_error" in trial:
            lines.append(f"- {run}: {trial['commonest_error']}")
    return lines


def markdown(results: dict, plots: list[str]) -> str:
    trials = results["trials"]
    lines = [
        results["setting"],
        "",
        LEGEND,
        "",
    ]
    for system in distinct(trials, "system"):
        versions = ", ".join(distinct(select(trials, system=system), "version"))
        lines.append(f"- **{SYSTEMS[system].TITLE}** ({versions}): {SYSTEMS[system].NOTE}")
    for plot in plots:
        lines += ["", f"![{Path(plot).stem}]({plot})"]
    if "floors" in results:
        lines += ["", "### The bare relay", "", *floor_table(results["floors"])]
    for workload in distinct(trials, "workload"):
        own = select(trials, workload=workload)
        lines += ["", f"### {workload}", "", *workload_table(own)]
        if found := troubles(own):
            lines += ["", *found]
    return "\n".join(lines)


def replace_section(page: Path, text: str) -> None:
    """Keeps whatever was written by hand before and after the generated part."""
    old = page.read_text() if page.exists() else "# Benchmarks\n"
    before, _, rest = old.partition(BEGIN)
    after = rest.partition(END)[2]
    page.write_text(f"{before.rstrip()}\n\n{BEGIN}\n\n{text}\n\n{END}{after.rstrip()}\n")
