"""A bucket that comes and goes while a backup runs leaves the restored cluster unhealthy for good.

The backup is paused twice, which stands for the time that a large catalog takes. In the first pause
a tenant makes a bucket and fills it. In the second it empties the bucket, and deletes it. The restore
then follows the runbook. With --control the bucket is emptied, and stays.
"""

import os
import signal
import subprocess
import time

from scene import KEELHAUL, main, need, note, run, said, until


def signal_shard(farm, shard, which):
    for n in range(3):
        os.kill(farm.pid(f"catalog-{shard}-{n}"), which)


def hold_at(farm, backup, shard):
    """Pauses the backup when it has read the shards before `shard`. That shard is already paused."""
    time.sleep(2)
    backup.send_signal(signal.SIGSTOP)
    signal_shard(farm, shard, signal.SIGCONT)


def must(farm, *command):
    done = farm.client(*command)
    need(done.returncode == 0, f"{command}: {said(done)}")


def scene(farm, control):
    farm.up("--catalog-shards=3", settings=["keeper.grace=1s"])
    need(farm.write("old", 40, 2000), "the objects cannot be written")
    file, keeper = (
        farm.root / "catalog.backup",
        ["--keeper-config", farm.home("keeper-0") / "config.toml"],
    )
    signal_shard(farm, 1, signal.SIGSTOP)
    backup = subprocess.Popen([KEELHAUL, "catalog", "backup", file, *keeper])
    try:
        hold_at(farm, backup, 1)
        must(farm, "mb", "kh://scratch")
        need(farm.write("tmp", 20, 2000, bucket="scratch"), "the objects cannot be written")
        signal_shard(farm, 2, signal.SIGSTOP)
        backup.send_signal(signal.SIGCONT)
        hold_at(farm, backup, 2)
        must(farm, "rm", "-r", "kh://scratch/tmp")
        if not control:
            must(farm, "rb", "kh://scratch")
        backup.send_signal(signal.SIGCONT)
        need(backup.wait(60) == 0, "the backup fails")
    finally:
        backup.kill()
    need(until(lambda: farm.report()["chunks"] == 40, 30), "the deleted objects are not collected")

    farm.cluster("down")
    members = sorted(it.name for it in (farm.dir / "nodes").glob("catalog-*"))
    for name in members:
        (farm.home(name) / "data").rename(farm.home(name) / "data.old")
        need(
            run("catalog", "--config", farm.home(name) / "config.toml", "--create").returncode == 0,
            "--create",
        )
    farm.start(*members)
    done = run("catalog", "restore", file, *keeper)
    need(done.returncode == 0, f"restore: {said(done)}")
    need(farm.cluster("up", "--detach").returncode == 0, "the cluster does not start")

    need(
        until(lambda: (it := farm.report())["healthy"] or it.get("lost_chunks"), 30),
        "no audit ends",
    )
    lost = farm.show("after the restore")["lost_objects"]
    note(f"the first of lost_objects: {lost[:1]}")
    farm.client("mb", "kh://scratch")
    for it in lost:  # "Write each object again, or delete it."
        farm.client("rm", "-f", f"kh://scratch/{it['name']}")
    farm.client("admin", "resume-collection")
    until(lambda: farm.report()["healthy"], 30)
    report = farm.show("after every lost name was deleted")
    return not report[
        "healthy"
    ], f"{report['lost_chunks']} chunks are still lost, in {len(report['lost_objects'])} objects"


main(scene)
