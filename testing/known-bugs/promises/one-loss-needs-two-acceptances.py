"""A shard stops again after `resume-collection`, with nothing more lost, when storage nodes return
that were down meanwhile. The old copy had also lost two earlier acceptances, which their marks name.

With --control it had lost none, and one acceptance is enough.
"""

import sys

from scene import main, marks, need, start, until


def put_some(farm, *options):
    names = [f"kh://media/{number}" for number in range(10)]
    return all(farm.run("cp", __file__, it, *options).returncode == 0 for it in names)


def accept(farm):
    need(until(lambda: farm.run("admin", "resume-collection").returncode == 0, 30), "no acceptance")


async def scene(farm):
    start(farm, "coded")
    members, storage = farm.shard(1), farm.all("storage")
    gateway, *spare = farm.all("gateway")
    for node in spare:
        node.kill()
    for node in members:
        node.snapshot()
    before = {it: marks(it) for it in storage}
    if "--control" not in sys.argv:
        accept(farm)
        accept(farm)
    need(put_some(farm), "a put fails")
    # A keeper that stayed might have heard the marks.
    for node in [gateway, *members, *farm.all("keeper")]:
        node.kill()
    absent = [it for it in storage if marks(it) != before[it]]
    need(0 < len(absent) < len(storage) / 2, f"the marks are on {absent}")
    for node in absent:
        node.kill()
    for node in members:
        node.put_snapshot_back()
    for node in [*members, gateway, *farm.all("keeper")]:
        node.start()
    accept(farm)
    need(until(lambda: put_some(farm), 30), "the shard does not serve after the acceptance")
    for node in absent:
        node.start()
    if until(lambda: not put_some(farm, "--timeout=3s"), 15):
        need("back in time" in str(farm.report()["problems"]), "a put fails for another reason")
        return "the shard has stopped again for a loss that had been accepted"


main(scene)
