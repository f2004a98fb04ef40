"""A node's maintenance outlives its removal, cannot be ended, and passes to the next node of that name.

Promises 315 and 26. A node does not come back from maintenance, and is removed. `--end` is then refused.
`cluster add` gives the new node the same name, and its death is not repaired.

Right: the new node is rebuilt after `dead_after`. In the control nothing was announced.
"""

# Takes about 60 s.

from scene import CONTROL, main, must, said, until

OBJECTS = 200


def scene(farm):
    farm.up(settings=["keeper.dead_after=4s"])
    farm.write("a", OBJECTS, 2000)
    farm.healthy()
    if not CONTROL:
        must(farm.client("admin", "maintenance", "storage-3", "--for", "1h"))
    farm.kill("storage-3")
    must(farm.cluster("remove", "storage-3"))
    ended = farm.client("admin", "maintenance", "storage-3", "--end")
    name = must(farm.cluster("add", "storage")).stdout.decode().strip()
    farm.healthy()
    farm.kill(name)
    missing = lambda: 3 * OBJECTS - sum(farm.chunks().values())
    is_rebuilt = until(lambda: missing() <= 0, 40)
    return (
        not is_rebuilt,
        f"{missing()} copies are missing after the new {name} died; `--end` gave {said(ended)}",
    )


main(scene)
