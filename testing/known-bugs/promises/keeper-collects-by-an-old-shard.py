"""The keeper deletes saved objects' bytes on the word of a shard on old copies, if the storage
nodes that have the marks of those writes are down. The latest folders then bring nothing back.

With --control those nodes stay up, and nothing is collected.
"""

import sys

from scene import code_of, dial, get, main, marks, need, put, set_up, start, until

SAVED = 100


def chunks(nodes):
    return sum(it.metrics().get("storage_chunks", SAVED) for it in nodes)


async def scene(farm):
    set_up(farm, "keeper", abandon_after="5s", dead_after="10m")
    start(farm, "coded")
    members, storage = farm.shard(1), farm.all("storage")
    gateways, keepers = farm.all("gateway"), farm.all("keeper")
    for node in keepers:
        node.kill()
    for node in members:
        node.snapshot()
    before, link = {it: marks(it) for it in storage}, await dial(farm, "gateway-0")
    for number in range(SAVED):
        await put(link, str(number))
    for node in gateways + members:
        node.kill()
    witnesses = [it for it in storage if marks(it) != before[it]]
    others = [it for it in storage if it not in witnesses]
    need(witnesses and len(others) >= 3, f"the marks are on {witnesses}")
    for node in [] if "--control" in sys.argv else witnesses:
        node.kill()
    for node in members:
        node.data.rename(node.earlier_life)
        node.put_snapshot_back()
    held = chunks(others)
    for node in members + keepers + gateways:
        node.start()
    if until(lambda: chunks(others) < held, 60):
        until(lambda: chunks(others) == 0, 10)

    # The operator sees the mistake, and puts the latest folders back.
    for node in keepers + gateways + members:
        node.kill()
    for node in members:
        node.wipe()
        node.earlier_life.rename(node.data)
    for node in members + storage + gateways:
        node.start()

    def listed():
        return len(farm.run("ls", "-r", "kh://media", "--timeout=2s").stdout.splitlines())

    need(until(lambda: listed() == SAVED, 30), "the latest folders do not serve")
    need(until(lambda: all(it.metrics().get("storage_chunks") for it in witnesses), 30), "no start")
    link = await dial(farm, "gateway-0")
    lost = [n for n in range(SAVED) if await code_of(get(link, str(n)), 2) != "OK"]
    if lost and chunks(others) < held:
        return f"the keeper has deleted the bytes of {len(lost)} of {SAVED} saved objects"


main(scene)
