"""A shard of five serves without its latest writes, if two members have old disks and one is dead.

With --control the third member that has the writes comes back too, and they are kept.
"""

import sys

from scene import main, need, start, until

SAVED = 10


async def scene(farm):
    start(farm, "coded")
    members, others = farm.shard(1), farm.all("gateway", "keeper")
    old, dead, behind = members[:2], members[2], members[3:]
    for node in behind + farm.all("keeper"):
        node.kill()
    for node in old:
        node.snapshot()
    names = [f"kh://media/{number}/saved" for number in range(SAVED)]
    need(all(farm.run("cp", __file__, it).returncode == 0 for it in names), "a put fails")
    for node in [*old, dead, *others]:
        node.kill()
    for node in old:
        node.put_snapshot_back()
    for node in old + behind + others + ([dead] if "--control" in sys.argv else []):
        node.start()

    def codes():
        return [farm.run("stat", it, "--timeout=1s").returncode for it in names]

    until(lambda: set(codes()) <= {0, 3}, 30)
    if missing := codes().count(3):
        return f"{missing} of {SAVED} saved objects are said not to exist"


main(scene)
