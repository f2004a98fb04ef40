"""A member that was only away for a while never comes back, if its store takes half of its disk.

It keeps its outdated store while it copies another, so the copy never fits. It needs root, to mount
a small file system that only its own processes can see.
"""

import os
import shutil
import signal
import subprocess
import sys

import rig
from rig import note

DISK_MIB = 1000


def scene(folder):
    cluster = rig.Cluster(folder / "cluster", "keeper.grace=1s", "keeper.retry_window=5s")
    _, victim, _ = cluster.leader_first()
    data = cluster.data(victim)
    cluster.stop(victim, how=signal.SIGTERM)
    data.rename(folder / "before")
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", f"-osize={DISK_MIB}m", "small", data], check=True)
    rig.cleanup.callback(subprocess.run, ["umount", "-l", data])
    shutil.copytree(folder / "before", data, dirs_exist_ok=True)
    cluster.start(victim)
    assert cluster.is_healthy(20)

    client = rig.Client(cluster.dir)
    client.make_bucket()
    mib = lambda metric: cluster.metric(victim, f"catalog_{metric}_bytes") / 2**20
    for turn in range(1000):
        client.save(rig.numbered(f"cold-{turn}", 2000), weight=3800)
        if mib("store") > 500:
            break
    assert rig.until(lambda: mib("room") > 0, 20) and cluster.is_healthy(20)
    client = rig.Client(cluster.dir)
    warnings = rig.report(cluster.dir)["warnings"]
    note(f"healthy, with warnings {warnings}: a store of {mib('store'):.0f} MiB on a disk of")
    note(f"  {DISK_MIB} MiB, which by the member's own account has room for {mib('room'):.0f} more")

    away_at = cluster.metric(victim, "catalog_applied_entries")
    cluster.stop(victim, how=signal.SIGTERM)
    # The others keep their logs until those are as large as the store.
    for _ in range(90):
        client.save(rig.numbered("hot", 2000), weight=3800)
    note(f"it was stopped at entry {away_at:.0f}, and is now started again")
    cluster.start(victim)
    if cluster.is_healthy(30):
        assert cluster.metric(victim, "catalog_refills_total") > 0, "it needed no copy"
        return False, "the member came back by itself"
    failures = cluster.said(victim, "could not copy")
    assert failures, "it needed no copy"
    note(f"{len(failures)} times: {failures[-1]}")
    note(f"the status says: {rig.report(cluster.dir)['problems']}")

    cluster.stop(victim)
    cluster.wipe(victim)
    cluster.start(victim)
    note(f"with its folder emptied by hand, it catches up: {bool(cluster.is_healthy(30))}")
    return True, "a member with a sound disk that is not full cannot catch up by itself"


if "--private" not in sys.argv:
    if os.geteuid() != 0:
        print("NO VERDICT: this needs root")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--mount", sys.executable, sys.argv[0], "--private"])
rig.play(scene)
