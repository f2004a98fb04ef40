#!/usr/bin/env python3
"""Times small operations while a local cluster is upgraded, and prints the longest wait of each step.

A debug build goes to the next level, which it plays itself. Any other is only restarted in turn.
"""

import argparse
import itertools
import json
import math
import os
import subprocess
import tempfile
import time
from pathlib import Path

WORKLOADS = Path(__file__).resolve().parent / "workloads"


def trial(program: Path, folder: Path, options: argparse.Namespace) -> None:
    old = {**os.environ, "KEELHAUL_CONFIG": f"{folder}/client.toml"}
    new = {**old, "KEELHAUL_REHEARSE": "1"}
    shape = [f"--catalog-shards={options.shards}", f"--storage={options.storage}"]
    subprocess.run(
        [program, "cluster", "up", folder, "--detach", *shape], check=True, capture_output=True
    )
    command = [str(program), "bench", f"{WORKLOADS}/{options.workload}.toml", "--warmup=0s"]
    command += [f"--duration={options.seconds}s", f"--json={folder}/report.json"]
    with subprocess.Popen(
        command, env=old, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as load:
        assert load.stderr and any("measuring for" in line for line in load.stderr)
        began, steps = time.monotonic(), [(0.0, "before")]
        time.sleep(options.seconds / 8)
        restart = [str(program), "cluster", "restart", str(folder)]
        with subprocess.Popen(restart, env=new, stderr=subprocess.PIPE, text=True) as roll:
            for line in roll.stderr or []:
                if "restarting" in line:
                    steps.append((time.monotonic() - began, line.split()[-1].split("-")[0]))
        steps.append((time.monotonic() - began, "finish"))
        subprocess.run([program, "admin", "upgrade", "finish"], env=new, check=True)
        steps.append((time.monotonic() - began + 2, "after"))
        assert roll.returncode == 0 and load.poll() is None, "it failed, or needs more --seconds"
        load.communicate()
    classes = json.loads((folder / "report.json").read_text())["classes"]
    longest = {step: 0.0 for _, step in steps}
    for small in (it for name, it in classes.items() if name.startswith("small")):
        for at, second in enumerate(small["seconds"]):
            worst = max((us / 1000 for us, _ in second["latency_us"]), default=0.0)
            # A second counts for each step that has a part in it.
            for (start, step), (end, _) in itertools.pairwise([*steps, (math.inf, "")]):
                if start < at + 1 and end > at:
                    longest[step] = max(longest[step], worst)
    calls, failed = (sum(it[field] for it in classes.values()) for field in ["ops", "errors"])
    waits = ", ".join(f"{step} {ms:.0f}" for step, ms in longest.items())
    print(
        f"{steps[-1][0] - steps[1][0]:.0f} s; {failed} of {calls} calls failed; longest in ms: {waits}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--workload", default="failover")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=50, help="of load in each trial")
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--storage", type=int, default=4)
    parser.add_argument("--scratch", type=Path, help="where the cluster keeps its data")
    options = parser.parse_args()
    program = options.program.resolve()
    for _ in range(options.trials):
        with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
            try:
                trial(program, Path(folder), options)
            finally:
                subprocess.run([program, "cluster", "down", "--force", folder], check=False)


main()
