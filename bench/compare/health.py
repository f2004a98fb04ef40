"""Drills for the measure of a peer's health: one slow link, one lost machine, and noisy machines."""

import contextlib
import ctypes
import json
import os
import random
import re
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .faults import ask, paused, quantile_ms, running
from .plans import ROOT
from .processes import Failed, pinned, run
from .systems import keelhaul
from .systems.common import Setup
from .trial import Rig, wait_for

CLONE_NEWNET = 0x40000000

# A fault begins this long after the load, and outlasts it.
FAULT_AT_S = 5

# The link carries a twelfth of what its gateway is offered. Its queue holds 250 ms.
LINK_BYTES_S, LINK_QUEUE_BYTES, LINK_LOSS_PERCENT = 1_000_000, 250_000, 1

# A noisy machine runs and is stopped in turn, for random times with these means.
NOISY_RUN_S, NOISY_STOP_S, NOISY_LONGEST_STOP_S = 0.08, 0.08, 0.4


class Site:
    """A running cluster, and a workload that has been filled into it."""

    def __init__(self, rig: Rig, folder: Path, flags: list[str], workload: str):
        self.rig, self.folder, self.config = rig, folder, flags[1]
        self.nodes = keelhaul.nodes(rig.keelhaul, folder)
        bench = [
            rig.keelhaul,
            "bench",
            ROOT / f"bench/workloads/{workload}.toml",
            *flags,
            *rig.flags,
        ]
        self.bench = pinned(bench, rig.client_cores)
        # Filled apart, so that it is known when the load starts.
        run(*self.bench, "--warmup=0s", "--duration=1s")

    def having(self, role: str) -> list[dict]:
        """In order of address, as clients are dealt them."""
        return sorted((it for it in self.nodes if it["role"] == role), key=lambda it: it["address"])

    def rust(self, fault: contextlib.AbstractContextManager, after_s: float) -> dict[str, float]:
        file = self.folder / "report.json"
        with running([[*self.bench, "--no-prefill", "--json", str(file)]]) as [client]:
            time.sleep(after_s)
            with fault:
                wait_for(client, self.folder)
        if not file.exists():
            raise Failed("the load generator wrote no report")
        rows = json.loads(file.read_text())["classes"]
        figures = {
            f"{op}_{name}_ms": quantile_ms(rows[f"small-{op}"]["seconds"], share)
            for op in ("get", "put")
            for name, share in (("p99", 0.99), ("max", 1))
        }
        if bulk := rows.get("bulk-get"):
            figures["bulk_get_max_ms"] = quantile_ms(bulk["seconds"], 1)
        unfinished = sum(rows[f"small-{op}"]["unfinished"] for op in ("get", "put"))
        return figures | {
            "errors": unfinished + sum(row["errors"] for row in rows.values()),
            "wrong": sum(row["wrong"] for row in rows.values()),
        }

    @contextlib.contextmanager
    def go_traffic(self, *flags: str) -> Iterator[subprocess.Popen]:
        """$KEELHAUL_GO_TRAFFIC names another build of the program, for comparing commits."""
        if not (program := os.environ.get("KEELHAUL_GO_TRAFFIC")):
            program = self.folder / "traffic"
            run("go", "build", "-C", ROOT / "sdk/go", "-o", program, "./internal/traffic")
        command = pinned([program, *flags], self.rig.client_cores)
        environment = os.environ | {"KEELHAUL_CONFIG": self.config}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as client:
            client.stdout.readline()
            try:
                yield client
            finally:
                client.kill()

    @staticmethod
    def go_report(client: subprocess.Popen) -> dict:
        output, _ = client.communicate()
        if client.returncode:
            raise Failed("the Go program failed")
        return json.loads(output)

    def go(self, fault: contextlib.AbstractContextManager) -> dict[str, float]:
        with self.go_traffic() as client:
            time.sleep(FAULT_AT_S)
            with fault:
                report = self.go_report(client)
        figures = {}
        for op in ("get", "put"):
            waits = report["waits_ms"][f"small-{op}"]
            figures |= {f"{op}_p99_ms": waits[len(waits) * 99 // 100], f"{op}_max_ms": waits[-1]}
        figures["bulk_get_max_ms"] = report["waits_ms"]["bulk-get"][-1]
        return figures | {"errors": report["Errors"], "wrong": report["Wrong"]}


@contextlib.contextmanager
def site(rig: Rig, workload: str, gateways: int, storage_nodes: int = 6) -> Iterator[Site]:
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder, memory = Path(name), rig.gateway_memory
        setup = Setup(
            rig.keelhaul, folder, rig.server_cores, gateways, memory, rig.settings, 1, storage_nodes
        )
        with keelhaul.start(setup) as cluster:
            yield Site(rig, folder, cluster.flags, workload)


def both(rust: dict[str, float], go: dict[str, float]) -> dict[str, float]:
    named = {f"rust_{k}": v for k, v in rust.items()} | {f"go_{k}": v for k, v in go.items()}
    return named | {"wrong": rust["wrong"] + go["wrong"]}


def make_link(bytes_s: int, queue_bytes: int) -> None:
    """Makes the link that `throttled` ports share. This takes root."""
    # In a network namespace of this process's own, so that no rule outlives it.
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise Failed("cannot make a network namespace")
    run(*"ip link set lo up mtu 9000".split())
    run(*"tc qdisc add dev lo root handle 1: htb direct_qlen 100000".split())
    run(*f"tc class add dev lo parent 1: classid 1:1 htb rate {bytes_s}bps".split())
    run(*f"tc qdisc add dev lo parent 1:1 bfifo limit {queue_bytes}".split())


def slow_link(rig: Rig) -> dict[str, float]:
    """One of four gateways gets a slow and lossy link to its clients."""
    make_link(LINK_BYTES_S, LINK_QUEUE_BYTES)
    with site(rig, "slow-link", gateways=4) as it:
        port = it.having("gateway")[0]["address"].split(":")[1]
        return both(it.rust(throttled(port), FAULT_AT_S), it.go(throttled(port)))


@contextlib.contextmanager
def throttled(port: str, loss_percent: int = LINK_LOSS_PERCENT) -> Iterator[None]:
    rules = """add table ip slow
        add chain ip slow leaving { type filter hook output priority 0; }
        add chain ip slow arriving { type filter hook input priority 0; }\n"""
    loss = f"numgen random mod 100 < {loss_percent} drop"
    for packets in (f"tcp sport {port}", f"tcp dport {port}"):
        rules += f"add rule ip slow leaving {packets} meta priority set 1:1\n"
        rules += f"add rule ip slow arriving {packets} {loss}\n"
    run("nft", rules)
    try:
        yield
    finally:
        run("nft", "delete table ip slow")


def lost_machine(rig: Rig) -> dict[str, float]:
    """Six neighbouring gateways of sixteen go silent together, and a storage node with them."""

    @contextlib.contextmanager
    def lost(it: Site) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for node in it.having("gateway")[:6] + it.having("storage")[:1]:
                stack.enter_context(paused(node["pid"]))
            yield

    with site(rig, "slow-link", gateways=16) as it:
        return both(it.rust(lost(it), FAULT_AT_S), it.go(lost(it)))


def noisy(rig: Rig) -> dict[str, float]:
    """A third of the gateways and storage nodes lose half of their time, in short stops."""
    with site(rig, "noisy", gateways=9, storage_nodes=30) as it:
        gateways, storage, connections = it.having("gateway"), it.having("storage"), []

        def count() -> None:
            connections.append(sum(metric(node, "connections") for node in gateways))

        before = [metric(node, "storage_sent_bytes_total") for node in storage]
        figures = it.rust(noise(gateways[::3] + storage[::3], every_second=count), after_s=3)
        sent = [metric(node, "storage_sent_bytes_total") for node in storage]
        sent = [now - then for now, then in zip(sent, before, strict=True)]
    return figures | {
        "connections_at_first": connections[0],
        "connections_most": max(connections),
        "busiest_over_mean": max(sent) / statistics.mean(sent),
        "noisy_share_percent": 100 * sum(sent[::3]) / sum(sent),
    }


@contextlib.contextmanager
def noise(nodes: list[dict], every_second: Callable[[], None]) -> Iterator[None]:
    done = threading.Event()

    def disturb(pid: int, dice: random.Random) -> None:
        while not done.wait(dice.expovariate(1 / NOISY_RUN_S)):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(min(dice.expovariate(1 / NOISY_STOP_S), NOISY_LONGEST_STOP_S))
            os.kill(pid, signal.SIGCONT)

    def observe() -> None:
        every_second()
        while not done.wait(1):
            every_second()

    threads = [threading.Thread(target=observe)] + [
        threading.Thread(target=disturb, args=(node["pid"], random.Random(seed)))
        for seed, node in enumerate(nodes)
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()


def metric(node: dict, name: str) -> float:
    found = re.search(rf"^keelhaul_{name} (\S+)", ask(node, "metrics"), re.MULTILINE)
    if not found:
        raise Failed(f"{node['name']} has no metric {name}")
    return float(found[1])
