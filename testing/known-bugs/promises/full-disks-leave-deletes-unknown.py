"""A delete ends as unknown if another program has filled every storage disk, and the nodes need a
new block for its mark, as those do that have never had one.

With --control the nodes have their files of marks, and the delete succeeds.
"""

import sys

from scene import fill_disk, main, need, start, until


async def scene(farm):
    start(farm, "three")
    for name in "abc":
        need(farm.run("cp", __file__, f"kh://media/{name}").returncode == 0, "a put fails")
    for node in farm.all("storage"):
        if "--control" not in sys.argv:
            node.kill()
            node.wipe()
            node.start()
            need(until(lambda: farm.report()["healthy"], 60), "a new disk is not filled")
    for node in farm.all("storage"):
        fill_disk(node)
    if (delete := farm.run("rm", "kh://media/a", "--timeout=10s")).returncode:
        return f"a delete on a full cluster: {delete.stderr.strip()}"


main(scene)
