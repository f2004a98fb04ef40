"""Has the checker judge two mounts and some jobs, while gateways, leaders and the mounts are killed"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from ..compare.plans import ROOT
from .scene import Scene, Words, metric
from .workers import NAMES, WORKERS, Call, Worker


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--checker", type=Path, default=ROOT / "target/release/keelhaul-check")


def measure(scene: Scene, options: argparse.Namespace) -> None:
    scene.run("bucket", "set", "kh://video", "--feed")
    folders, stacks = [scene.folder / it for it in "ab"], [ExitStack(), ExitStack()]

    def remount(index: int) -> None:
        stacks[index].close()
        command: Words = [scene.keelhaul, "mount", "kh://video", folders[index]]
        stacks[index].enter_context(scene.program(command, stderr=subprocess.DEVNULL))

    def restart(node: dict[str, Any]) -> None:
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(random.uniform(0.2, 1))
        scene.run("cluster", "start", scene.farm, node["name"])

    end, kills = time.monotonic() + options.seconds, Counter[str]()
    workers = [Worker(scene, it, folders) for it in range(WORKERS + 1)]
    processes = [multiprocessing.Process(target=it.work, args=(end,)) for it in workers[1:]]
    for process in processes:
        process.start()
    with stacks[0], stacks[1]:
        remount(0)
        remount(1)
        while time.monotonic() < end:
            time.sleep(random.uniform(0.3, 1.5))
            kind = random.choice(["mount", "gateway", "leader"])
            if kind == "mount":
                remount(random.randrange(2))
            elif kind == "gateway":
                restart(random.choice(scene.nodes("gateway")))
            elif leaders := [
                it for it in scene.nodes("catalog") if metric(it, "catalog_is_leader")
            ]:
                restart(random.choice(leaders))
            else:
                continue
            kills[kind] += 1
        for process in processes:
            process.join()
            assert process.exitcode == 0
        workers[0].read_back()
    calls = [json.loads(line) for it in workers for line in it.log.read_text().splitlines()]
    history = scene.folder / "history.jsonl"
    history.write_text("".join(json.dumps(it) + "\n" for it in history_of(calls, versions(scene))))
    print(f"killed: {dict(kills)}")
    for (way, status), count in sorted(Counter((it["way"], it["status"]) for it in calls).items()):
        print(f"{count:7} {way} {status}", flush=True)
    # A call fails if its mount is killed.
    subprocess.run([options.checker, history, "--min-success=0.5"], check=True)


def versions(scene: Scene) -> dict[tuple[str, int], int]:
    """A file shows no version. But no two writes have the same size, so the feed tells."""
    (last := scene.folder / "last").write_bytes(b"x")
    for name in NAMES:
        scene.run("cp", last, f"kh://video/{name}")
    found: dict[tuple[str, int], int] = {}
    command: Words = [scene.keelhaul, "watch", "kh://video", "--from=start", "--json"]
    with scene.program(command, stdout=subprocess.PIPE) as watch:
        while any((name, 1) not in found for name in NAMES):
            assert watch.stdout
            change = json.loads(watch.stdout.readline())
            if change["kind"] == "put":
                write = change["name"], change["size"]
                assert found.setdefault(write, change["version"]) == change["version"], write
    return found


def history_of(calls: list[Call], versions: dict[tuple[str, int], int]) -> list[dict[str, Any]]:
    lines = [{"type": "start", "format": 1, "bucket": "video", "new_bucket": True}]
    for number, call in enumerate(calls):
        name, size, status = call["name"], call["size"], call["status"]
        is_put, version = call["way"] not in ("read", "read-back"), versions.get((name, size))
        result: dict[str, Any] = {"status": status, "reason": call["reason"], "end_ns": call["end"]}
        if status == "ok" and version is None:
            result |= {"status": "wrong", "reason": "the cluster never had these bytes"}
        elif status == "aborted" and version is not None:
            result |= {"status": "wrong", "reason": "a killed writer's file was saved"}
        elif status == "ok":
            found = {"version": version, "size": size} | ({} if is_put else {"write": str(size)})
            result |= {"object": found, "bytes_checked": size}
        line = {"type": "attempt", "attempt": 1, "class": call["way"], "key": name}
        line |= {"start_ns": call["start"], "end_ns": call["end"], "result": result}
        line |= {"op": "put", "id": str(size)} if is_put else {"op": "get", "id": f"read-{number}"}
        line["outcome"] = {"ok": "success", "unknown": "unknown"}.get(status, "failure")
        if status == "ok":
            line["version"] = version
        if is_put:
            line |= {"size": size, "end_mark_ns": call["closed"]}
        lines.append(line)
    return [*lines, {"type": "end"}]
