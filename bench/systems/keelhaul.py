"""Keelhaul as it comes: three copies, with TLS, syncs and checksums on every hop."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

from ..processes import Failed, pinned, run
from .common import Cluster, Setup

TITLE = "Keelhaul"
NOTE = "6 storage nodes, 2 catalog shards of 3 members, 3 copies, TLS on every hop, synced."

STORAGE_NODES = 6


def is_installed() -> bool:
    return True


def nodes(keelhaul: Path, folder: Path) -> list[dict]:
    """Those of the cluster that was started with this `Setup.folder`."""
    return json.loads(run(keelhaul, "cluster", "status", folder / "cluster", "--json"))["nodes"]


@contextlib.contextmanager
def start(setup: Setup) -> Iterator[Cluster]:
    folder = setup.folder / "cluster"
    up = [setup.keelhaul, "cluster", "up", folder, "--detach", "--catalog-shards=2"]
    up += [f"--storage={STORAGE_NODES}"]
    up += [f"--gateways={setup.gateways}", f"--gateway-memory={setup.gateway_memory}"]
    up += [f"--set={setting}" for setting in setup.settings]
    try:
        run(*pinned(up, setup.cores))
        servers: dict[str, list[int]] = {}
        for node in nodes(setup.keelhaul, setup.folder):
            servers.setdefault(node["role"], []).append(node["pid"])
        version = run(setup.keelhaul, "--version").strip()
        yield Cluster(version, servers, ["--config", str(folder / "client.toml")])
    finally:
        # If `up` failed early, there is no cluster to stop.
        with contextlib.suppress(Failed):
            run(setup.keelhaul, "cluster", "down", folder)
