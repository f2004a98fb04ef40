"""Times a mirror between two clusters that have a long link between them.

Run it as root from the repository's root. It prints a line of JSON for each run, and fails if the
two buckets end up different. docs/benchmarks/mirror.md has the method.
"""

import argparse
import itertools
import subprocess
import sys
import tempfile
from pathlib import Path

from .sites import SCENES

ALONE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.mirror", description=__doc__)
    parser.add_argument("--scenes", nargs="+", default=list(SCENES), choices=list(SCENES))
    parser.add_argument("--at", nargs="+", default=["dest", "source"], choices=["dest", "source"])
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--keelhaul", default="target/release/keelhaul")
    parser.add_argument("options", nargs="*", help="for the mirror, after --")
    chosen = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="keelhaul-mirror-") as tools:
        Path(tools, "work").mkdir()
        subprocess.run(["cc", "-O2", "-o", f"{tools}/wire", "bench/links/wire.c"], check=True)
        for _, scene, at in itertools.product(range(chosen.runs), chosen.scenes, chosen.at):
            words = [scene, at, str(Path(chosen.keelhaul).absolute()), tools, *chosen.options]
            subprocess.run([*ALONE, sys.executable, "-m", "bench.mirror.sites", *words], check=True)


main()
