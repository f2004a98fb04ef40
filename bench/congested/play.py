"""Plays one scene, and takes its figures."""

import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from .network import (
    Counts,
    in_child,
    lay_network,
    narrow_links,
    network_counters,
    on,
    probe,
    run,
    start_rival,
)
from .scene import GATEWAYS, PAYLOAD, Scene
from .stores import CLIENT, Cluster, Minio

Figures = dict[str, Any]


def percentile(pairs: list[tuple[float, int]], share: float) -> float:
    pairs, seen = sorted(pairs), 0
    total = sum(count for _, count in pairs)
    for value, count in pairs:
        seen += count
        if seen >= share * total:
            return value
    return float("nan")


def play(scene: Scene, work: Path, keep: Path | None) -> Figures:
    """Runs one scene. Its processes, namespaces and files all end with this process."""
    Path("/run/netns").mkdir(exist_ok=True)
    for folder in Path("/run/netns"), work:
        run(["mount", "-t", "tmpfs", "-o", "size=24g", "tmpfs", folder])
    os.environ.update(NO_PROXY="*", no_proxy="*")
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_REGION="us-east-1")
    os.environ.pop("AWS_CA_BUNDLE", None)
    lay_network(scene)
    is_paced = not scene.has("unpaced")
    store = Minio(work) if scene.has("minio") else Cluster(work, scene.has("s3"), is_paced)
    (work / "load.toml").write_text(scene.workload())
    bench = [CLIENT, "bench", f"{work}/load.toml"]
    # This fills the bucket while the links are still wide.
    readers = re.findall(r'name = "(.*)"\nkeys = .*\nop = "(?:get|range)"', scene.workload())
    run(
        [
            *on("x"),
            *bench,
            *store.target,
            "--clients=2",
            "--warmup=0s",
            "--duration=10ms",
            f"--only={','.join(readers)}",
        ]
    )
    narrow_links(scene)
    in_child(
        probe, *(("g0", "s0") if scene.place == "storage" else ("c0", "g0")), work / "probe.txt"
    )
    for _ in range(2 * len(os.sched_getaffinity(0)) * scene.has("busy")):
        subprocess.Popen(["sh", "-c", "while :; do :; done"])
    parts = start_load(scene, store, work)
    while "warming up" not in (work / "c0.out").read_text() and parts[0].poll() is None:
        time.sleep(0.05)
    began, samples, rival, restarted = time.time(), [], [0], 0.0
    while any(it.poll() is None for it in parts):
        now = time.time() - began - scene.warmup
        if now > scene.seconds + 90:
            raise RuntimeError("the load did not end")
        if scene.has("restart") and isinstance(store, Cluster) and now > 4 and not restarted:
            store.restart()
            restarted = time.time()
        if scene.has("rival") and now > -2 and len(rival) == 1:
            rival = start_rival(began + scene.warmup + scene.seconds - 5)
        if keep and 5 < now < 6.1:
            for machine in "g0", "s0", "c0":
                (work / f"{machine}.sockets").write_text(run([*on(machine), "ss", "-tin"]))
        at, counters = time.time(), network_counters(scene)
        counters.update(store.counters(), rival=sum(rival))
        samples.append((at, counters))
        time.sleep(max(0, 1 - (time.time() - at)))
    if keep:
        keep.mkdir(parents=True, exist_ok=True)
        (work / "counters.json").write_text(json.dumps(samples))
        for file in work.glob("*.*"):
            shutil.copy(file, keep)
    return summarise(scene, work, samples, restarted)


def start_load(scene: Scene, store: Cluster | Minio, work: Path) -> list[subprocess.Popen[bytes]]:
    """One process on each client machine. With `s3`, bulk has another, which on half of them uses a front."""
    classes = re.findall(r'name = "(.*)"\nkeys = ', scene.workload())
    bulk = ",".join(it for it in classes if not it.startswith("small"))
    jobs = [("part", ["--only=small-get,small-put"]), ("bulk", [f"--only={bulk}"])]
    processes = []
    for n, machine in enumerate(scene.clients):
        for kind, only in jobs if scene.has("s3") else [("part", [])]:
            target, login = store.target, dict[str, str]()
            if kind == "bulk" and n < len(GATEWAYS) and isinstance(store, Cluster):
                target, login = store.s3_target(n)
            words = [CLIENT, "bench", f"{work}/load.toml", *target, *only, "--no-prefill"]
            words += [f"--json={work}/{kind}-{n}.json"]
            if kind == "bulk":
                # The parts of one run would wait for each other.
                words += ["--clients=2", f"--seed={n}", f"--duration={scene.seconds + 2}s"]
            elif len(scene.clients) > 1:
                words += [f"--part={n}/{len(scene.clients)}"]
            log = open(work / f"{machine}{kind}.out".replace("part", ""), "w")
            environment = os.environ | login | {"TOKIO_WORKER_THREADS": "2"}
            processes.append(
                subprocess.Popen([*on(machine), *words], stdout=log, stderr=log, env=environment)
            )
    return processes


def summarise(
    scene: Scene, work: Path, samples: list[tuple[float, Counts]], restarted: float
) -> Figures:
    reports = sorted(work.glob("part-*.json"))
    apart = [json.loads(it.read_text())["classes"] for it in work.glob("bulk-*.json")]
    if len(reports) + len(apart) < len(scene.clients) * (1 + scene.has("s3")):
        raise RuntimeError((work / "c0.out").read_text()[-600:])
    if len(reports) > 1:
        run([CLIENT, "bench", "--merge", *reports, f"--json={work}/whole.json"])
    report = json.loads((work / "whole.json" if len(reports) > 1 else reports[0]).read_text())
    start, classes = report["start_unix_s"], report["classes"]
    end = start + scene.seconds - 6 * scene.has("rival")
    since = restarted + 1 if restarted else start
    within = [it for it in samples if since - 0.5 <= it[0] <= end]
    (first_at, first), (last_at, last) = within[0], within[-1]

    def rate(name: str) -> float:
        return (last[name] - first[name]) / (last_at - first_at)

    def latency(name: str, share: float, seconds: slice) -> float:
        pairs = [
            pair for it in classes[name]["seconds"][seconds] for pair in it.get("latency_us", [])
        ]
        return percentile(pairs, share) / 1000

    probes = [
        tuple(map(float, it.split())) for it in (work / "probe.txt").read_text().splitlines()[:-1]
    ]
    trips = [(took * 1000, 1) for at, took in probes if start <= at <= end]
    plain = scene.mbit * 125_000 * PAYLOAD
    moved = rate("downloaded_bytes_total") + rate("uploaded_bytes_total")
    bulk = sum(it["bytes"] for name, it in classes.items() if not name.startswith("small"))
    flat = [
        json.loads(it.read_text())["classes"].get("flat-get", {}).get("bytes", 0) for it in reports
    ]
    figures: Figures = {
        "scene": scene.name,
        "get": [classes["small-get"][it] for it in ("p50_ms", "p99_ms", "p999_ms")],
        "put": [classes["small-put"][it] for it in ("p50_ms", "p99_ms", "p999_ms")],
        "wire_ms": [percentile(trips, 0.5), percentile(trips, 0.99)],
        "mb_s": (moved or bulk / scene.seconds) / 1e6,
        "down_up_mb_s": [rate("downloaded_bytes_total") / 1e6, rate("uploaded_bytes_total") / 1e6],
        "link": sorted((rate(f"link{n}") / plain for n in (0, 1)), reverse=True),
        "resent": rate("resent") / max(rate("segments"), 1),
        "cores": rate("cpu"),
        "elections": 0
        if restarted
        else samples[-1][1]["catalog_term"] - samples[0][1]["catalog_term"],
        "suspicions": last["suspicions"] - first["suspicions"],
        "left_behind": last["replicas_left_behind_total"] - first["replicas_left_behind_total"],
        "coded": rate("coded_bytes_total") / max(rate("uploaded_bytes_total"), 1),
        "counters_s": {
            it: round(rate(it), 1) for it in list(last) if it.endswith("_total") and rate(it)
        },
        "errors": sum(
            it["errors"] + it["wrong"] for part in [classes, *apart] for it in part.values()
        ),
        "evenness": min(flat) / max(flat) if max(flat) else None,
        "get_p99_by_second": [it["p99_ms"] for it in classes["small-get"]["seconds"]],
    }
    if scene.has("rival"):
        figures["rival"] = rate("rival") / plain
    if scene.has("rival") or restarted:
        tail = slice(-5 if restarted else -2, None)
        figures["last_p99"] = [latency(it, 0.99, tail) for it in ("small-get", "small-put")]
    if restarted:
        figures["restarted_s"] = restarted - start
    return figures
