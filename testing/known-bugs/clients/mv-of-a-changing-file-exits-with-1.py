"""`mv` of a file that changes during its upload exits with 1. The guide says 4."""

import re
import subprocess
import time
from pathlib import Path

import scene


def scenario(cluster):
    relay, path = scene.Relay(cluster.addresses()[0], rate=4e6), cluster.work / "live.ts"
    config = cluster.variant("relayed", gateways=[relay.address], discover=False)
    path.write_bytes(bytes(16 << 20))
    command = [scene.KEELHAUL, "mv", path.name, "kh://b/", "--config", config]
    with subprocess.Popen(command, cwd=cluster.work, stderr=subprocess.PIPE, text=True) as mv:
        time.sleep(1)
        with path.open("ab") as file:
            file.write(b"more")
        said = mv.communicate(timeout=60)[1].strip()
    print(f"exit {mv.returncode}: {said}")
    scene.need(path.exists(), "the source has gone")
    guide = " ".join(Path("docs/guide/cli.md").read_text().split())
    promised = re.search(
        r"changes while it is being moved stays, and the command exits with (\d+)", guide
    )
    scene.need(promised, "the guide names no exit code")
    if mv.returncode == 0 or mv.returncode != int(promised[1]):
        return f"the source changed and stayed, but the exit code is {mv.returncode}"


scene.main(scenario)
