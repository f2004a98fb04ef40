"""Three zones lose one: what clients feel of that, and what decoding costs."""

import argparse
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .site import Json, Site, metric, start

FARM_MIX = Path(__file__).parent.parent / "workloads/farm-mix.toml"
WARMUP_S = 4

SEGMENTS = """
name = "segments"
seed = 1
warmup = "0s"
duration = "1s"
clients = 2
connections_per_client = 4

[[keys]]
name = "segments"
count = 600
prefill = true
popularity = "uniform"
size = { lognormal = { median = "900KB", sigma = 0.8, min = "100KB", max = "6MB" } }

[[class]]
name = "get"
keys = "segments"
op = "get"
streams = 8
rate = 10.0
"""


def in_last_zone(site: Site) -> list[str]:
    return [name for name, domain in site.domains.items() if domain == "m2"]


def zone(options: argparse.Namespace) -> None:
    """Each stage is a run of `farm-mix`, and its fault comes once that is being timed."""
    zones = [["class = 'ssd'"] * 6] * 3
    with start(options.keelhaul, zones, options.set, gateways=3) as site:
        workload = FARM_MIX.read_text()
        size = [f"--clients={options.clients}", f"--scale={options.scale}", f"--warmup={WARMUP_S}s"]
        site.bench(workload, 1, *size)

        def stage(name: str, seconds: float, fault: Callable[[], object] = lambda: None) -> None:
            with ThreadPoolExecutor() as pool:
                running = pool.submit(site.bench, workload, seconds, "--no-prefill", *size)
                time.sleep(WARMUP_S + 2)
                fault()
            classes, status = running.result(), site.status()
            small = ", ".join(
                f"{it} p99 {classes[it]['p99_ms']:.1f} ms, p99.9 {classes[it]['p999_ms']:.0f}"
                for it in ("small-get", "small-put")
            )
            ops, errors, early, wrong = (
                sum(it[key] for it in classes.values())
                for key in ("ops", "errors", "warmup_errors", "wrong")
            )
            print(
                f"{name}: {small}; {errors + early} of {ops} failed, {wrong} wrong; "
                f"{status['lost_chunks']} chunks lost, {status['overhead']} times on disk",
                *(f"\n  {key}: {it['reasons']}" for key, it in classes.items() if it["reasons"]),
                flush=True,
            )

        def lose_a_disk() -> None:
            site.kill(["m0-disk-0"])
            shutil.rmtree(site.processes()["m0-disk-0"]["data_dir"])

        def bring_back() -> None:
            began = time.monotonic()
            site.control("up", "--detach")
            site.await_status(lambda it: it["healthy"])
            print(f"healthy {time.monotonic() - began:.0f} s after the return", flush=True)

        seconds = options.stage_s
        stage("calm", seconds)
        stage("a zone dies", seconds, lambda: site.kill(in_last_zone(site)))
        if options.down_s > seconds:
            stage("it stays down", options.down_s - seconds)
        stage("and a disk", seconds, lose_a_disk)
        stage("they catch up", seconds, bring_back)
        stage("calm again", seconds)


def cpu_seconds(process: Json) -> float:
    fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def decode(options: argparse.Namespace) -> None:
    """Segments are read at a fixed rate through no cache, in turn with all zones and without one."""
    zones = [["class = 'ssd'"] * 4] * 3
    with start(options.keelhaul, zones, ["gateway.cache=0B", *options.set]) as site:
        site.bench(SEGMENTS, 1)

        def counts(role: str) -> tuple[float, float]:
            nodes = [it for it in site.processes().values() if it["pid"] and it["role"] == role]
            read = sum(metric(it, "storage_sent_bytes") for it in nodes)
            return sum(map(cpu_seconds, nodes)), read

        def observe(stage: str) -> None:
            before = counts("gateway"), counts("storage")
            get = site.bench(SEGMENTS, 10, "--no-prefill")["get"]
            after = counts("gateway"), counts("storage")
            gateway, storage = (new[0] - old[0] for old, new in zip(before, after, strict=True))
            gb = get["bytes"] / 1e9
            print(
                f"{stage}: CPU s/GB {gateway / gb:.2f} in the gateway, {storage / gb:.2f} in storage "
                f"nodes; {(after[1][1] - before[1][1]) / get['bytes']:.2f} bytes read for each; "
                f"p99 {get['p99_ms']:.1f} ms; {get['errors'] + get['wrong']} failed",
                flush=True,
            )

        for _ in range(3):
            site.await_settled()
            observe("all zones")
            site.kill(site.machines["m2"])
            time.sleep(3)
            observe("one is down")
            site.control("up", "--detach")
