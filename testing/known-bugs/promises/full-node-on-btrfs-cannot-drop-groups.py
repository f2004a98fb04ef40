"""A storage node on a full file system that copies on write keeps the chunks of groups that have
left it, since it cannot save their epochs first. This needs `mkfs.btrfs`.

With --control the file system stays ext4, and the node is emptied.
"""

import asyncio
import shutil
import sys

from scene import fill_disk, main, need, shell, start, until


def move_to_btrfs(farm, node):
    node.kill()
    shell("cp", "-a", node.data, farm.root / "aside")
    shell("umount", node.disk)
    shell("truncate", "-s", "512M", node.image)
    shell("mkfs.btrfs", "-qf", node.image)
    shell("mount", "-o", "loop", node.image, node.disk)
    shell("cp", "-a", farm.root / "aside", node.data)
    node.start()
    need(until(lambda: farm.report()["healthy"], 60), "the node does not start on btrfs")


async def scene(farm):
    need(shutil.which("mkfs.btrfs"), "there is no mkfs.btrfs")
    start(farm, "three")
    full = farm.nodes["storage-0"]
    if "--control" not in sys.argv:
        move_to_btrfs(farm, full)
    (files := farm.root / "files").mkdir()
    for number in range(300):
        (files / str(number)).write_bytes(bytes(20_000))
    need(farm.run("cp", "-r", files, "kh://media/").returncode == 0, "the puts fail")
    # Twice, since the node reclaims its garbage as soon as it is full.
    for _ in range(2):
        await asyncio.sleep(4)
        fill_disk(full)

    def chunks():
        return next(it["chunks"] for it in farm.report()["nodes"] if it["name"] == full.name)

    before, draining = chunks(), full.entry() | {"drain": True}
    full.entry = lambda: draining
    farm.add({"storage-3": 0})
    need(farm.run("admin", "apply", farm.dir).returncode == 0, "the drain fails")
    if not until(lambda: chunks() == 0, 40, 2):
        return f"a full node still has {chunks()} of its {before} chunks, 40 s after its drain"


main(scene)
