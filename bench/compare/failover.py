"""The longest wait of a small operation, in Rust and in Go, while a node fails again and again."""

import contextlib
import json
import os
import signal
import statistics
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .faults import is_in_charge, paused, quantile_ms, running
from .health import Site, make_link, metric, site, throttled
from .overload import CROWD
from .processes import Failed, pinned, run
from .systems import keelhaul
from .trial import Rig, wait_for

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "restart": signal.SIGTERM}
FAULTS = [f"{role}-{how}" for role in ("catalog", "gateway", "storage") for how in SIGNALS]

# Each trial has whole seconds to itself, in which its node also comes back.
WARMUP_S, TRIAL_S, OUTAGE_S = 3, 3, 1.2

# Four of the farm's clients fill 70% of this.
LINK_BYTES_S = 145_000_000


@contextlib.contextmanager
def rust_load(place: Site, seconds: int, *flags: str) -> Iterator[dict[str, Any]]:
    """The report is filled in at the end."""
    file, report = place.folder / "report.json", dict[str, Any]()
    timing = [f"--warmup={WARMUP_S}s", f"--duration={seconds}s"]
    with running([[*place.bench, "--no-prefill", *timing, *flags, f"--json={file}"]]) as [client]:
        time.sleep(WARMUP_S + 1)
        yield report
        wait_for(client, place.folder, seconds)
    if not file.exists():
        raise Failed("the load generator wrote no report")
    report |= json.loads(file.read_text())


def strike(place: Site, fault: str, turn: int) -> None:
    """The first storage node is spared, since it may be paused throughout."""
    role, how = fault.split("-")
    place.nodes = keelhaul.nodes(place.rig.keelhaul, place.folder)
    nodes = [node for node in place.having(role)[role == "storage" :] if is_in_charge(node)]
    node = nodes[turn % len(nodes)]
    if how == "pause":
        with paused(node["pid"]):
            time.sleep(OUTAGE_S)
        return
    os.kill(node["pid"], SIGNALS[how])
    time.sleep(OUTAGE_S)
    start_again(place, node)


def start_again(place: Site, node: dict[str, Any]) -> None:
    while Path(f"/proc/{node['pid']}/fd/1").exists():
        time.sleep(0.02)
    start = [place.rig.keelhaul, "cluster", "start", place.folder / "cluster", node["name"]]
    run(*pinned(start, place.rig.server_cores))


def longest_waits(
    rig: Rig, workload: str, fault: str, count: int, beside_paused: bool
) -> dict[str, float]:
    """The fault `none` is the control. A median is of the trials' longest waits."""
    seconds, began = TRIAL_S * count + 4, list[float]()
    with site(rig, workload, gateways=3, storage_nodes=7) as place, contextlib.ExitStack() as stack:
        go = stack.enter_context(place.go_traffic(f"-duration={WARMUP_S + seconds}s"))
        with rust_load(place, seconds) as rust:
            if beside_paused:
                stack.enter_context(paused(place.having("storage")[0]["pid"]))
            last_start = time.time() + seconds - 1 - TRIAL_S
            time.sleep(1)
            while len(began) < count and time.time() < last_start:
                began.append(time.time())
                if fault != "none":
                    strike(place, fault, len(began))
                time.sleep(max(0, began[-1] + TRIAL_S - time.time()))
        by_go = place.go_report(go)
    small = [rust["classes"][f"small-{op}"] for op in ("get", "put")]
    waits = {
        "rust": [
            (rust["start_unix_s"] + index, quantile_ms(list(both), 1))
            for index, both in enumerate(zip(*(row["seconds"] for row in small)))
        ],
        "go": [(int(second), wait) for second, wait in by_go["worst_ms"].items()],
    }
    figures: dict[str, float] = {"trials": len(began)}
    for client, each in waits.items():
        worst = [max(ms for at, ms in each if 0 < at + 1 - start <= TRIAL_S) for start in began]
        figures[f"{client}_max_ms"] = max(ms for at, ms in each if at + 1 > began[0])
        figures[f"{client}_median_ms"] = statistics.median(worst)
    rows = rust["classes"].values()
    errors = sum(row["errors"] for row in rows) + sum(row["unfinished"] for row in small)
    wrong = sum(row["wrong"] for row in rows)
    return figures | {"errors": errors + by_go["Errors"], "wrong": wrong + by_go["Wrong"]}


def elections(rig: Rig, seconds: int) -> dict[str, float]:
    """No node fails, so every election is needless."""
    with site(rig, "overload", gateways=2) as place:
        before = max(metric(node, "catalog_term") for node in place.having("catalog"))
        with rust_load(place, seconds, f"--clients={CROWD}") as report:
            pass
        after = max(metric(node, "catalog_term") for node in place.having("catalog"))
        logs = "".join(it.read_text() for it in place.folder.glob("cluster/nodes/catalog-*/log"))
    rows = report["classes"].values()
    return {
        "elections": after - before,
        "hand_overs": logs.count("handing over"),
        "ops_s": sum(row["ops"] for row in rows) / seconds,
        "delivered": min(
            100 * row["bytes"] / row["offered_bytes"] for row in rows if row["offered_bytes"]
        ),
        "p99_ms": max(row["p99_ms"] or 0 for row in rows),
        "wrong": sum(row["wrong"] for row in rows),
    }


def resume(rig: Rig) -> dict[str, float]:
    """Under `farm-mix` on a busy link, both gateways are killed for 2 s. The p99 is *back* once
    three seconds in a row are within 1.5 times the median second before that."""
    make_link(LINK_BYTES_S, LINK_BYTES_S // 4)
    with site(rig, "farm-mix", gateways=2, storage_nodes=7) as place:
        ports = ",".join(node["address"].split(":")[1] for node in place.having("gateway"))
        with throttled(f"{{{ports}}}", 0), rust_load(place, 56, "--clients=4") as report:
            time.sleep(27)
            struck = time.time()
            for node in place.having("gateway"):
                os.kill(node["pid"], signal.SIGKILL)
            time.sleep(2)
            ended = time.time()
            for node in place.having("gateway"):
                start_again(place, node)
    first, back = (int(at - report["start_unix_s"]) for at in (struck, ended))
    rows = report["classes"]
    small = zip(rows["small-get"]["seconds"], rows["small-put"]["seconds"])
    p99s = [quantile_ms(list(both), 0.99) for both in small]
    print("p99 of each second:", *map(round, p99s[first - 10 :]))
    usual = statistics.median(p99s[first - 10 : first])
    calm = (at for at in range(back, len(p99s) - 2) if max(p99s[at : at + 3]) <= 1.5 * usual)
    read = [second["bytes"] for second in rows["slow-get"]["seconds"]]
    full = 0.9 * statistics.median(read[first - 10 : first])
    reading = (at for at in range(back + 1, len(read)) if min(read[at:]) >= full)
    return {
        "usual_p99_ms": usual,
        "p99_back_s": next(calm, len(p99s)) - back,
        "worst_p99_after_5_s_ms": max(p99s[back + 5 :]),
        "downloads_back_s": next(reading, len(read)) - back,
        "errors": sum(row["errors"] for row in rows.values()),
        "wrong": sum(row["wrong"] for row in rows.values()),
    }
