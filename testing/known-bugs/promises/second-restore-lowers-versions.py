"""A name's version falls at a second restore, if the clocks show an earlier time than they did at
the first. The versions in between can then be issued again.

With --control the clocks are right both times, and the version rises.
"""

import json
import os
import sys

from scene import main, need, shell, start, until


def restore(farm, backup, shift_s):
    """Returns the object's version afterwards."""
    clock = {"LD_PRELOAD": str(farm.root / "shim.so"), "WALL_SHIFT_S": str(shift_s)}
    for node in farm.all():
        node.kill()
    for node in farm.all("catalog"):
        node.wipe()
        shell(*node.command("--create"))
        node.environment = clock
        node.start()
    shell(farm.program, "catalog", "restore", *backup, env=os.environ | clock)
    for node in farm.all("storage", "gateway", "keeper"):
        node.start()
    found = until(lambda: farm.run("stat", "--json", "kh://media/a").stdout, 30)
    need(found, "the object is not back")
    return int(json.loads(found)["version"])


async def scene(farm):
    start(farm, "three")
    need(farm.run("cp", __file__, "kh://media/a").returncode == 0, "the put fails")
    backup = [farm.root / "backup", "--keeper-config", farm.nodes["keeper-0"].home / "config.toml"]
    shell(farm.program, "catalog", "backup", *backup)
    first = restore(farm, backup, 0 if "--control" in sys.argv else 3600)
    second = restore(farm, backup, 0)
    if second <= first:
        return f"a name's version has gone from {first} to {second}"


main(scene)
