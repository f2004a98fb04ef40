"""Plays the scenarios that some modules define, each in a process and a folder of its own."""

import argparse
import contextlib
import ctypes
import fnmatch
import importlib
import os
import shutil
import signal
import subprocess
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness

PR_SET_CHILD_SUBREAPER = 36
CRASHES = (signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV)


def expect_no_crash():
    """Many scenarios make a node stop with an error, but none may make one panic or crash."""
    for log in [*Path().glob("**/log"), Path("spawned.log")]:
        if log.is_file():
            harness.expect(b"panicked at" not in log.read_bytes(), f"a panic in {log}")
    with contextlib.suppress(ChildProcessError):
        while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG):
            has_crashed = ended.si_code != os.CLD_EXITED and ended.si_status in CRASHES
            harness.expect(not has_crashed, f"a node has crashed, with signal {ended.si_status}")


def play(name, limit_s):
    """Runs one scenario in this process. Its exit code is 1 for a broken promise, 2 for an error."""

    def give_up(*_):
        raise TimeoutError(f"the scenario has taken {limit_s} s")

    signal.signal(signal.SIGALRM, give_up)
    signal.signal(signal.SIGTERM, give_up)
    signal.alarm(limit_s)
    # Only a parent can learn how a process ended, so this one adopts the nodes.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    code = 0
    with harness.cleanup:
        try:
            harness.SCENARIOS[name]()
        except Exception:  # noqa: BLE001
            traceback.print_exc()
            code = 2
        signal.alarm(0)
    expect_no_crash()
    os._exit(1 if harness.failures else code)  # Without waiting for calls that are under way.


def supervise(name, options):
    folder = options.out / name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    with open(folder / "story", "w") as story:
        code = subprocess.call(
            [sys.executable, Path(sys.argv[0]).absolute(), "--play", name],
            cwd=folder,
            stdout=story,
            stderr=story,
            env=os.environ | {"AUDIT_SEED": options.seed},
        )
    broken = [line for line in (folder / "story").read_text().splitlines() if "BROKEN" in line]
    print(f"{ {0: 'held', 1: 'BROKEN'}.get(code, 'ERROR'):7}{name}", *broken[:8], sep="\n")
    if code == 0:  # Only the logs are worth keeping.
        for data in list(folder.glob("**/nodes/*/*/")):
            shutil.rmtree(data, ignore_errors=True)
    return code


def main(description, modules, limit_s):
    for module in modules:
        importlib.import_module(module)
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("patterns", nargs="*", default=["*"], help="such as 'tenants.*'")
    parser.add_argument("--out", type=Path, default=Path("target", parser.prog))
    parser.add_argument("--jobs", type=int, default=4, help="scenarios at a time")
    parser.add_argument("--seed", default="1", help="chooses the objects and the garbage")
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--play", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.play:
        play(options.play, limit_s)
    names = [
        name
        for name in harness.SCENARIOS
        if any(fnmatch.fnmatch(name, pattern) for pattern in options.patterns)
    ]
    if options.list or not names:
        print("\n".join(names or harness.SCENARIOS))
        return 0 if names else 2
    with ThreadPoolExecutor(options.jobs) as pool:
        return max(pool.map(lambda name: supervise(name, options), names))
