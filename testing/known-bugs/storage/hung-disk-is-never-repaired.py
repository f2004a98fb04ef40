"""A storage node whose syncs never return keeps its groups, and their chunks stay short for good.

It needs strace, which holds back the node's fsync and fdatasync calls and nothing else.
"""

import os
import signal
import subprocess
import time

from scene import Cluster, cleanup, main, need, note, until

SICK = "storage-0"
DEAD_AFTER_S = 4


def hang_syncs(pid):
    calls = "fsync,fdatasync"
    command = ["strace", "-qq", "-o", "/dev/null", "-f", "-p", str(pid), "-e", f"trace={calls}"]
    command += ["-e", f"inject={calls}:delay_enter=200s"]
    tracer = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    cleanup.callback(tracer.wait)
    cleanup.callback(tracer.kill)
    time.sleep(1)
    need(tracer.poll() is None, "strace attaches to the node")
    return tracer


def is_mended(farm):
    report = farm.report()
    compared = not any("compared" in it or "no report" in it for it in report["problems"])
    return compared and report["under_replicated_chunks"] == 0 and report["moving_groups"] == 0


def scenario():
    farm = Cluster(
        "--storage=5", settings=[f"keeper.dead_after={DEAD_AFTER_S}s", "keeper.grace=2s"]
    )
    need(farm.put("old", [2000] * 400) and farm.put("scrap", [100] * 400), "objects are saved")
    need(farm.is_healthy(30), "the cluster is healthy")

    tracer = hang_syncs(farm.pid(SICK))
    need(farm.put("new", [2000] * 400), "objects are saved beside the hung disk")
    need(farm.report()["under_replicated_chunks"] > 0, "some of them have only two copies")
    note(f"the syncs of {SICK} hang: {farm.summary()}")
    unnoticed = not until(lambda: is_mended(farm), 35, 3)
    note(f"with no deletions: {farm.summary()}")

    # Deletions fill the node's pool of threads, which is the only way for it to notice.
    farm.client("rm", "-r", "kh://bucket/scrap")
    stuck = not until(lambda: is_mended(farm), 60, 3)
    note(f"with deletions: {farm.summary()}")

    # The control: a node that is dead altogether is replaced at once.
    os.kill(farm.pid(SICK), signal.SIGKILL)
    tracer.kill()
    killed = time.monotonic()
    need(until(lambda: is_mended(farm), 35), "the cluster mends itself once the node is dead")
    note(f"mended {time.monotonic() - killed:.0f} s after the node was killed: {farm.summary()}")
    if stuck or unnoticed:
        return (
            f"with dead_after = {DEAD_AFTER_S} s, saved chunks stayed short of copies beside a hung"
            f" disk (before any deletion: {unnoticed}; after it was called failing: {stuck})"
        )
    return None


main(scenario)
