"""Histories of the cluster simulator, in which a narrow link is full and nothing is broken."""

import subprocess
from collections.abc import Iterable

from scene import ROOT, need

SIMULATOR = ROOT / "target/debug/keelhaul-sim"


def first_to_show(symptom: str, seeds: Iterable[int]) -> tuple[bool, str]:
    """A seed keeps its load when the source changes, but not its timing, so a test gives several."""
    need(SIMULATOR.exists(), f"{SIMULATOR} is missing: run `make test-programs`")
    for seed in seeds:
        command = [SIMULATOR, "cluster", "--only-load", "--level=error", f"--seed={seed}"]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        need("histories failed" in done.stdout, f"the simulator has failed: {done.stdout[-300:]}")
        if lines := [it for it in done.stdout.splitlines() if symptom in it]:
            return True, f"seed {seed}: {lines[-1][:100]}"
    return False, "no history shows it"
