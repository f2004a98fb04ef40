"""`apply` exits with 0 when two members of three are given new disks, while their shard still rests on the old ones.

Promises 97 and 436, and deployment: "`apply` succeeds only if nothing that could be read before depends on a disk that
was left out". The operator does as the refusal of `generate` says: "For a new disk, give a catalog member a new port".
Then he takes the four steps. `cluster start` leaves a running member alone. With --beside, the new processes are
started beside the old ones.

Right: `generate` or `apply` refuses, warns or waits, or the objects can be read without the old disks. The control changes one member.
"""

# Takes about 50 s.

import shutil
import subprocess
import sys

from scene import CONTROL, KEELHAUL, main, need, said, until


def scene(farm):
    farm.up("--storage=3")
    farm.write("a", 20, 2000)
    farm.healthy()
    topology = farm.topology()
    follows = lambda it: (
        it["role"] == "catalog" and not farm.metric(it["name"], "keelhaul_catalog_is_leader")
    )
    nodes = list(filter(follows, topology["nodes"]))[: 1 if CONTROL else 2]
    names = [it["name"] for it in nodes]
    for n, node in enumerate(nodes):
        (folder := farm.root / f"new-disk-{n}").mkdir()
        node |= {"data_dir": str(folder), "port": 9100 + 4 * n}
    generated = farm.generate(topology)
    if generated.returncode or b"warning" in generated.stderr:
        return False, f"`generate` gave {said(generated)}"

    def start_new():
        for name in names:
            command = [KEELHAUL, "catalog", "--config", farm.home(name) / "config.toml"]
            farm.children.append(
                subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            )

    if beside := "--beside" in sys.argv:
        start_new()
    applied = (
        farm.client("admin", "apply", farm.dir, within=30)
        if beside
        else farm.cluster("apply", within=30)
    )
    if applied.returncode or b"warning" in applied.stderr:
        return False, f"`apply` gave {said(applied)}"
    farm.kill(*names)
    for name in names:
        shutil.rmtree(farm.home(name) / "data")
    if not beside:
        start_new()
    is_whole = until(lambda: not farm.unreadable(), 40)
    need(all(it.poll() is None for it in farm.children), "a new member has ended")
    farm.show("at the end")
    return (
        not is_whole,
        f"`apply` exited with 0; without the old disks, {len(farm.unreadable())} of 20 objects cannot be read",
    )


main(scene)
