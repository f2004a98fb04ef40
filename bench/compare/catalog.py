"""The workloads that load the catalog, on a cluster of many gateways, for comparing two builds."""

import dataclasses
from dataclasses import dataclass

from .figures import number
from .plans import plan_for
from .trial import Rig, trial

LATENCY = ("put_p50_ms", "put_p99_ms", "sync_p99_ms")
COST = ("cpu_us_op", "gateway_us_op", "storage_us_op", "catalog_us_op", "keeper_us_op")
HEALTH = ("cores", "client_cores", "load", "errors", "wrong")


@dataclass(frozen=True)
class Row:
    """`figures` are the ones worth printing. A run lasts `seconds` after its warm-up."""

    workload: str
    seconds: int
    figures: tuple[str, ...]
    settings: tuple[str, ...] = ()


ROWS = {
    "farm-names": Row(
        "farm-names", 12, ("ops_s", "get_p99_ms", "new_put_p99_ms", *LATENCY, *COST, *HEALTH)
    ),
    "one-name": Row("one-name", 8, ("ops_s", *LATENCY, *COST, *HEALTH)),
    "many-names": Row("many-names", 8, ("ops_s", *LATENCY, *COST, *HEALTH)),
    # With the usual grace of two minutes, nothing would be due for collection before the end.
    "collection": Row(
        "many-names", 40, ("ops_s", "collected_per_put", *LATENCY, *HEALTH), ("keeper.grace=2s",)
    ),
    "hot-burst": Row(
        "hot-burst", 32, ("calm_p99_ms", "after_burst_p99_ms", "sync_p99_ms", *HEALTH)
    ),
}


def run(rig: Rig, name: str) -> dict:
    row = ROWS[name]
    duration = [] if "--duration" in rig.flags else ["--duration", f"{row.seconds}s"]
    rig = dataclasses.replace(
        rig, settings=[*row.settings, *rig.settings], flags=duration + rig.flags
    )
    return trial(rig, "keelhaul", plan_for(row.workload), control=False)


def line(name: str, result: dict) -> str:
    if "failure" in result:
        return f"{name} failure: {result['failure']}"
    figures = result["figures"]
    words = [f"{key}={number(figures[key])}" for key in ROWS[name].figures if key in figures]
    return " ".join([name, *words, result.get("commonest_error", "")]).strip()
