"""A node dies, the others fill up while they take over its groups, and added nodes are never used.

Four nodes are nearly nine tenths full. One dies. The operator follows the runbook "A full cluster",
and adds three empty nodes. With --control, the cluster is filled by clients and no node dies.
"""

import time

from scene import main, need, note, said, until


def percent_full(farm):
    return [
        100 * it["used_bytes"] // it["capacity_bytes"]
        for it in farm.report()["nodes"]
        if "chunks" in it
    ]


def scene(farm, control):
    farm.up("--storage=4", settings=["keeper.dead_after=3s", "storage.capacity=120MiB"])
    while max(used := percent_full(farm)) < 88:
        count = 100 if max(used) < 60 else 8
        need(
            farm.write(f"old/{len(farm.saved)}", count, 262_200, jobs=1),
            "the objects cannot be written",
        )
    farm.healthy()
    note(f"the disks are {used} per cent full")
    if control:
        need(not farm.write("more", 300, 262_200), "the cluster does not fill")
    else:
        farm.kill("storage-3")
    need(until(lambda: "disk is full" in str(farm.report()["problems"]), 40), "no disk fills")
    time.sleep(5)
    farm.show("before nodes are added")

    done = farm.cluster("add", "storage", "--count=3", "--no-wait")
    need(done.returncode == 0, f"cluster add: {said(done)}")
    if not control:
        note(
            f"cluster remove storage-3, given 30 s: {said(farm.cluster('remove', 'storage-3', within=30))}"
        )
    until(lambda: farm.report()["healthy"], 40)
    report = farm.show("after three empty nodes were added")
    can_write = farm.write("new", 1, 262_200)
    note(f"a new put {'succeeds' if can_write else 'fails'}")
    on_new = sum(
        it["chunks"]
        for it in report["nodes"]
        if it["name"] in ("storage-4", "storage-5", "storage-6")
    )
    return not report["healthy"], (
        f"the three new nodes hold {on_new} chunks, {report['moving_groups']} groups are moving, "
        f"{report['under_replicated_chunks']} chunks are short, and puts {'succeed' if can_write else 'fail'}"
    )


main(scene)
