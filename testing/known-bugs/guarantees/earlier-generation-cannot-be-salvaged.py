"""The documented way to salvage members' folders of an earlier generation passes them over, and exits with 0.

`recover` rebuilds the later generation from the archive, and never mentions the folders.
Right: their objects are back, or the command says that it has not used them.
With --control, the storage nodes' archive is removed first.
"""
# Takes about 40 s.

import re
import shutil

from scene import CONTROL, Cluster, kh, main, must, need


def scenario(work):
    cluster = Cluster(work)
    backup = cluster.back_up(work / "backup")
    cluster.put("kh://media/late", "late")
    members = [cluster.dir / "nodes" / it["name"] for it in cluster.nodes("catalog")]
    must("cluster", "down", cluster.dir)
    for folder in members:
        shutil.copytree(folder / "data", work / folder.name)
    cluster.restore(backup)
    need(not cluster.text("kh://media/late"), "the restore has not undone the put")

    must("cluster", "down", cluster.dir)
    for folder in members:
        shutil.rmtree(folder / "data")
        shutil.copytree(work / folder.name, folder / "data")
        config = folder / "config.toml"
        config.write_text(re.sub(r"(?m)^generation = \d+", "generation = 0", config.read_text()))
    for path in cluster.dir.glob("nodes/storage-*/data/*"):
        if CONTROL and path.name.startswith(("archive-", "notes-")):
            path.unlink()
    done = kh("recover", cluster.dir, "--yes")
    if done.returncode or "generation" in done.stdout.split("The cluster stops")[0]:
        return False, f"recover says: {done.stdout} {done.stderr}"
    text = cluster.text("kh://media/late")
    return not text, f"recover exits with 0, and the folders' object reads {text!r}"


main(scenario)
