"""The cluster that each workload is meant for, and its control."""

from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

SMALL_ONLY = ("--only", "small-get,small-put")


@dataclass(frozen=True)
class Plan:
    file: Path
    gateways: int = 1
    control: tuple[str, ...] = ()
    for_peers: bool = True
    shards: int = 2
    # If set, it stands in place of `--gateway-memory`.
    gateway_memory: str | None = None
    # The seconds of the run at which a burst of load begins and ends, as the workload has them.
    burst_s: tuple[int, int] | None = None

    @property
    def name(self) -> str:
        return self.file.stem


def standard(name: str, **fields) -> Plan:
    return Plan(ROOT / "bench/workloads" / f"{name}.toml", **fields)


PLANS = {
    plan.name: plan
    for plan in [
        standard("farm-mix", control=SMALL_ONLY),
        standard("farm-peak", control=SMALL_ONLY),
        standard("one-connection", control=("--without", "stalled-get,stalled-put")),
        standard("small-put"),
        standard("small-get"),
        standard("bulk-put"),
        standard("bulk-get"),
        standard("storm", gateways=2),
        standard("farm-full", gateways=8, control=SMALL_ONLY, for_peers=False),
    ]
}

# These load the catalog from many gateways. They are not run beside the peers.
WIDE = {"gateways": 40, "gateway_memory": "256MiB", "shards": 4}
CATALOG_PLANS = {
    plan.name: plan
    for plan in [
        standard("farm-names", **WIDE),
        standard("one-name", **WIDE),
        standard("many-names", **WIDE),
        standard("hot-burst", **WIDE, burst_s=(10, 22)),
    ]
}


def plan_for(workload: str) -> Plan:
    """A name in `bench/workloads/`, or a file. One that is not listed gets 1 gateway and no control."""
    file = Path(workload).resolve() if workload.endswith(".toml") else standard(workload).file
    return replace((PLANS | CATALOG_PLANS).get(file.stem, Plan(file)), file=file)
