"""`apply --give-up storage-3` exits with 0, though storage-3 is sound and what is missing is on other nodes' disks.

Promise 436: `--give-up` covers only the nodes that it names. Three other storage nodes have been started on earlier
copies of their disks (a migration whose last rsync was forgotten), and their true disks are intact.

Right: the command fails with "keep every disk". In the control the three have empty disks, and it does.
"""

import subprocess

from scene import CONTROL, main, need, said

MOVED = ["storage-0", "storage-1", "storage-2"]


def scene(farm):
    farm.up()
    farm.write("a", 20, 2000)
    farm.healthy()
    farm.kill(*MOVED)
    for name in MOVED:
        subprocess.run(
            ["cp", "-a", "--sparse=always", farm.home(name) / "data", farm.home(name) / "copy"],
            check=True,
        )
    farm.start(*MOVED)
    farm.healthy()
    farm.write("b", 200, 2000)
    farm.healthy()
    farm.kill(*MOVED)
    for name in MOVED:
        (farm.home(name) / "data").rename(farm.home(name) / "true-disk")
        if not CONTROL:
            (farm.home(name) / "copy").rename(farm.home(name) / "data")
    farm.start(*MOVED)
    done = farm.client("admin", "apply", farm.dir, "--give-up", "storage-3")
    lost = need(farm.unreadable(), "nothing is missing")
    return (
        done.returncode == 0,
        f"{len(lost)} objects cannot be read, and `apply` gave {said(done)}",
    )


main(scene)
