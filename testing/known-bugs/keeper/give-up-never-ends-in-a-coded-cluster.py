"""`apply --give-up` waits for ever, on "groups are moving", once coded objects are lost.

Promises 436 and 103, and runbooks "Several dead machines": the change ends, and the objects are listed as lost.
Three of nine nodes die, in a cluster that codes as 4+2. The pieces that are left of the lost chunks make
their groups' new members look as if they were still being rebuilt.

Right: the command ends, and `changes` is empty when nothing moves. In the control only two nodes die.
"""

# Takes about 130 s.

from scene import CONTROL, main, must, need, note, said


def scene(farm):
    farm.up("--storage=9", settings=["keeper.dead_after=4s"])
    farm.write("a", 80, 4 << 20, jobs=2)
    farm.healthy()
    report = farm.show("written")
    need(report["coded_bytes"] > 0.6 * report["bytes"], "too little was coded")
    dead = ["storage-1", "storage-4", "storage-7"][: 2 if CONTROL else 3]
    farm.kill(*dead)
    topology = farm.topology()
    must(
        farm.generate(
            topology | {"nodes": [it for it in topology["nodes"] if it["name"] not in dead]}
        )
    )
    done = farm.client("admin", "apply", farm.dir, "--give-up", ",".join(dead), within=120)
    note(said(done))
    report = farm.show("afterwards")
    if done.returncode != 124:
        return False, f"the command ended ({said(done)})"
    need(
        not any(it["name"] in dead for it in report["nodes"]),
        "the dead nodes are still being drained",
    )
    return True, (
        f"after 120 s the command still waits on {report['changes']}, with {report['moving_groups']} groups moving, "
        f"the dead nodes off the map, and {report['lost_chunks']} chunks listed as lost"
    )


main(scene)
