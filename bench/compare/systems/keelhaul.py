"""Keelhaul as it comes: coded or in three copies, with TLS, syncs and checksums on every hop."""

import contextlib
import json
import re
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from ..processes import Failed, pinned, run
from .common import Cluster, Setup

TITLE = "Keelhaul"
NOTE = "7 storage nodes, 2 catalog shards of 3 members, 4+2 or 3 copies, TLS on every hop, synced."

STORAGE_NODES = Setup.storage_nodes

COLLECTED = re.compile(r"^keelhaul_keeper_collected_chunks_total (\d+)", re.MULTILINE)


def is_installed() -> bool:
    return True


def nodes(keelhaul: Path, folder: Path) -> list[dict]:
    """Those of the cluster that was started with this `Setup.folder`."""
    return json.loads(run(keelhaul, "cluster", "status", folder / "cluster", "--json"))["nodes"]


def collected(keepers: list[dict]) -> int:
    total = 0
    for keeper in keepers:
        with urllib.request.urlopen(keeper["metrics"], timeout=5) as page:
            total += sum(map(int, COLLECTED.findall(page.read().decode())))
    return total


@contextlib.contextmanager
def start(setup: Setup, *options: str) -> Iterator[Cluster]:
    folder = setup.folder / "cluster"
    up = [setup.keelhaul, "cluster", "up", folder, "--detach", f"--catalog-shards={setup.shards}"]
    up += [f"--storage={setup.storage_nodes}", *options]
    up += [f"--gateways={setup.gateways}", f"--gateway-memory={setup.gateway_memory}"]
    up += [f"--set={setting}" for setting in setup.settings]
    try:
        run(*pinned(up, setup.cores))
        servers: dict[str, list[int]] = {}
        started = nodes(setup.keelhaul, setup.folder)
        for node in started:
            servers.setdefault(node["role"], []).append(node["pid"])
        version = run(setup.keelhaul, "--version").splitlines()[0]
        keepers = [node for node in started if node["role"] == "keeper"]
        flags = ["--config", str(folder / "client.toml")]
        yield Cluster(version, servers, flags, collected=lambda: collected(keepers))
    finally:
        # If `up` failed early, there is no cluster to stop.
        with contextlib.suppress(Failed):
            run(setup.keelhaul, "cluster", "down", folder)
