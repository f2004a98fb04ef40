"""A shard on old copies denies saved objects while the storage nodes that have the marks of those
writes are down, and others are up.

With --control those nodes stay up, and the shard refuses clients.
"""

import sys

from scene import dial, main, need, put, start, until

SAVED = 20


def marks(node):
    return {it.name: it.read_bytes() for it in node.data.rglob("marks*") if it.is_file()}


async def scene(farm):
    start(farm, "coded")
    members, storage, gateways = farm.shard(1), farm.all("storage"), farm.all("gateway")
    for node in farm.all("keeper"):
        node.kill()
    for node in members:
        node.snapshot()
    before, link = {it: marks(it) for it in storage}, await dial(farm, "gateway-0")
    for number in range(SAVED):
        await put(link, str(number))
    for node in gateways + members:
        node.kill()
    witnesses = [it for it in storage if marks(it) != before[it]]
    need(0 < len(witnesses) < len(storage), f"the marks are on {witnesses}")
    for node in [] if "--control" in sys.argv else witnesses:
        node.kill()
    for node in members:
        node.put_snapshot_back()
    for node in members + gateways:
        node.start()

    def missing():
        names = [f"kh://media/{number}" for number in range(SAVED)]
        return [farm.run("stat", it, "--timeout=1s").returncode for it in names].count(3)

    if until(missing, 20):
        return f"{missing()} of {SAVED} saved objects are said not to exist"


main(scene)
