"""After two nodes have died, and repair has restored every copy, a new node is given nothing.

Promises 96 and 164. The groups that both dead nodes were in cannot end their moves until an operator removes those
nodes. They count as moves that are under way, and use up the planner's allowance. So no other group moves at all.

Right: the new node gets groups that have nothing to do with the two. In the control the second node dies only
after the first has been replaced.
"""

# Takes about 80 s.

from scene import CONTROL, main, must, need, until

OBJECTS = 400


def scene(farm):
    def await_repair():
        need(
            until(lambda: sum(farm.chunks().values()) >= 3 * OBJECTS, 60),
            "the copies are not restored",
        )
        until(lambda: farm.report()["moving_groups"] == 0, 10)

    farm.up("--storage=5", settings=["keeper.dead_after=4s", "storage.capacity=1GiB"])
    farm.write("a", OBJECTS, 2000)
    farm.healthy()
    farm.kill("storage-1")
    if CONTROL:
        await_repair()
    farm.kill("storage-2")
    await_repair()
    must(farm.cluster("add", "storage", "--no-wait"))
    until(lambda: farm.chunks().get("storage-5", 0) > OBJECTS / 4, 60)
    report = farm.show("afterwards")
    held = farm.chunks(report).get("storage-5", 0)
    return (
        not held,
        f"the new node has {held} chunks, and {report['moving_groups']} groups count as moving",
    )


main(scene)
