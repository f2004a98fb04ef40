"""Promises 141 and 518. While 72 transfers fill three links of 50 Mbit/s, some uploads time out after 10 s.

Right: each waits its turn, since the others' bytes are moving.
"""

# Takes about 60 s.

from types import SimpleNamespace

from scene import main, start

# isort: split
from grey import narrow, run_bench


async def scene(farm):
    start(farm, "zones")
    nemesis = SimpleNamespace(farm=farm, scene=farm.issue_credentials())
    run_bench(nemesis, 1)
    with narrow(farm.all("gateway"), "50mbit"):
        uploads = run_bench(nemesis, 30)["large-put"]
    if uploads["errors"]:
        return f"{uploads['errors']} uploads have failed: {uploads['reasons']}"


main(scene)
