"""Grows a local cluster's catalog under load and faults, and judges what its clients saw.

The bucket has a feed, keeps its versions, and is mirrored. Every few seconds a node is killed or
paused. It exits with 0 if the checker passes, every saved version is listed, and the mirror agrees.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from bench.fill.growth import Cluster

FOLDERS = 16
KEYS = """
[[keys]]
name = "{name}"
count = {count}
popularity = {{ zipf = 0.8 }}
size = {{ uniform = ["0B", "4KB"] }}
"""
CLASS = """
[[class]]
name = "{op}-{number}"
keys = "{name}"
op = "{op}"
streams = 2
rate = {rate}
"""
RATES = {"put": 0.5, "get": 0.5, "delete": 0.1, "list": 0.05}


def workload(seed: int) -> str:
    text = f'name = "grow"\nseed = {seed}\nwarmup = "0s"\nduration = "1s"\nclients = 4\n'
    text += "connections_per_client = 1\nfeed = { readers = 3 }\n"
    for number in range(FOLDERS):
        text += KEYS.format(name=(name := f"job-{number}"), count=200)
        for op, rate in RATES.items():
            text += CLASS.format(op=op, number=number, name=name, rate=rate)
    return text


def strike(cluster: Cluster, dice: random.Random) -> str:
    """Roles are drawn alike, though nearly all the nodes are members."""
    role = dice.choice(["catalog", "catalog", "catalog", "gateway", "keeper", "storage"])
    nodes = json.loads(cluster.run("cluster", "status", cluster.folder, "--json"))["nodes"]
    node = dice.choice([it for it in nodes if it["role"] == role and it["pid"]])
    is_killed = dice.random() < 0.7
    os.kill(node["pid"], signal.SIGKILL if is_killed else signal.SIGSTOP)
    time.sleep(dice.uniform(1, 3))
    if is_killed:
        cluster.run("cluster", "start", cluster.folder, node["name"])
    else:
        os.kill(node["pid"], signal.SIGCONT)
    return f"{role} {'killed' if is_killed else 'paused'}"


def listed(cluster: Cluster, bucket: str, fields: list[str], *flags: str) -> set[object]:
    lines = cluster.run("ls", "-r", "--json", *flags, f"kh://{bucket}/").splitlines()
    return {tuple(entry[it] for it in fields) for entry in map(json.loads, lines)}


def play(cluster: Cluster, args: argparse.Namespace) -> bool:
    # Heartbeats are a fraction of this, and hundreds of members share a few cores.
    slow = "--set=catalog.election_timeout=3s"
    cluster.up(f"--catalog-shards={args.born}", slow, gateways=2, storage=5)
    cluster.run("mb", "kh://grow", "--feed", f"--together={args.together}")
    cluster.run("mb", "kh://copy")
    cluster.run("bucket", "set", "kh://grow", "--keep-old=1d")
    (load := cluster.folder / "grow.toml").write_text(workload(args.seed))
    history, config = cluster.folder / "history.jsonl", f"{cluster.folder}/client.toml"
    mirror = ["mirror", "kh://grow", "kh://copy", "--delete", f"--dest-config={config}"]
    bench = ["bench", load, "--bucket=grow", f"--duration={args.seconds}s", "--read-back"]
    add = ["cluster", "add", cluster.folder, "shard", f"--count={args.grown - args.born}"]

    def start(*words: object) -> subprocess.Popen[bytes]:
        environment = {**os.environ, "KEELHAUL_CONFIG": config}
        return subprocess.Popen([cluster.binary, *map(str, words)], env=environment, stdout=2)

    jobs = [start(*mirror), loading := start(*bench, f"--history={history}")]
    try:
        time.sleep(10)
        began, dice, faults = time.monotonic(), random.Random(args.seed), Counter[str]()
        jobs.append(growing := start(*add))
        while growing.poll() != 0 and time.monotonic() < began + args.seconds - 20:
            if growing.poll():
                # It gives up if a member is killed as it starts.
                jobs.append(growing := start("cluster", "apply", cluster.folder))
            time.sleep(args.pause)
            faults[strike(cluster, dice)] += 1
        grown_s = round(time.monotonic() - began) if growing.poll() == 0 else None
        loading.wait()
        growing.wait(600)
    finally:
        for job in jobs:
            job.terminate()
            job.wait()

    verdict = subprocess.run([args.checker, history], stdout=2, check=False).returncode
    calls = [json.loads(line) for line in history.read_text().splitlines()]
    puts = [it for it in calls if it.get("op") == "put" and it.get("version")]
    saved: set[object] = {(it["key"], it["version"]) for it in puts}
    missing = saved - listed(cluster, "grow", ["name", "version"], "--versions")
    cluster.run(*mirror, "--once")
    source, copy = (listed(cluster, it, ["name", "size", "checksum"]) for it in ("grow", "copy"))
    figures = {"grown_s": grown_s, "faults": faults, "lines": len(calls), "checker": verdict}
    figures |= {"versions": len(saved), "missing": len(missing)}
    print(json.dumps({**figures, "objects": len(source), "not_mirrored": len(source ^ copy)}))
    return bool(grown_s and saved and not verdict and not missing and source == copy)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/keelhaul"))
    parser.add_argument("--checker", type=Path, default=Path("target/release/keelhaul-check"))
    parser.add_argument("--born", type=int, default=4)
    parser.add_argument("--grown", type=int, default=64)
    parser.add_argument("--seconds", type=int, default=240, help="of load")
    parser.add_argument("--pause", type=float, default=3, help="seconds between faults")
    parser.add_argument("--together", type=int, default=0, help="with 1, each folder is a stem")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="use this folder, and leave it")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(args.keep or Path(scratch, "cluster"), args.binary.resolve())
        try:
            has_held = play(cluster, args)
        finally:
            cluster.run("cluster", "down", cluster.folder, "--force")
    sys.exit(0 if has_held else 1)


if __name__ == "__main__":
    main()
