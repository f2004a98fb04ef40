"""The empty folder `scratch` is removed from each member's data folder, one at a time, as a clean-up of temporary
files or of empty folders would. The cluster stays healthy. A shard is then added. Each member that leads takes the
missing folder for damage, and sets its sound log and store aside, until the shard is beyond repair.

Promises: a removed file is found and mended, one disk at a time (18, 99; operate/catalog), a passing error costs a
member no data (30), and the cluster is not healthy while it is one step from a loss (94).
Right: the folder is made again, or each member is refilled before the cluster is healthy. The objects can be read.
The control removes nothing.
"""

# Takes about 50 s.

import time

from scene import (
    IS_CONTROL,
    dial,
    heads,
    log_of,
    main,
    members_plan,
    need,
    put,
    start,
    until,
    wait_for_health,
)


async def scene(farm):
    start(farm)
    members, link, names = farm.shard(0), await dial(farm), [f"{it}" for it in range(40)]
    for name in names:
        await put(link, name)
    for node in members:
        if not IS_CONTROL and (node.data / "scratch").exists():
            (node.data / "scratch").rmdir()
        time.sleep(6)
        wait_for_health(farm)
    farm.add(members_plan(1))
    need(farm.run("admin", "apply", "--no-wait", farm.dir).returncode == 0, "apply fails")
    emptied = lambda: [it for it in members if (it.data / "damaged").exists()]
    until(lambda: len(emptied()) > 1, 15)
    for _ in range(5):
        if set(codes := await heads(farm, names)) == {"OK"}:
            return None
    for node in emptied():
        print(
            *[it for it in log_of(node).splitlines() if "cannot use" in it or "reason" in it][-3:],
            sep="\n",
        )
    return f"{len(emptied())} of 3 members have set their data aside, and heads get {set(codes)}"


main(scene)
