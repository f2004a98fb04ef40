"""The catalog's machines are started on old copies by mistake. The root has lost writes, and stops. The other shard
has had no write since the copies, so it opens, and leaves notes of a new reign, though it serves nobody. The
operator puts the latest folders back on every member, as the guide says. Now that other shard stops for good, as
one that "has gone back in time", though it has every confirmed write.

Promises: putting the latest folders back needs no command (132), and a sound shard does not stop (133, 103).
Right: the cluster is healthy, and every object can be read.
The control puts only the root on old copies.
"""

# Takes about 50 s.

import time

from scene import (
    IS_CONTROL,
    copy_folders,
    dial,
    exchange_folders,
    heads,
    main,
    need,
    put,
    start,
    until,
)


def restart(nodes, keep_as, take):
    for node in nodes:
        node.kill()
    exchange_folders(nodes, keep_as, take)
    for node in nodes:
        node.start()


async def scene(farm):
    start(farm, shards=2)
    link, names = await dial(farm), [f"{it}" for it in range(20)]
    for name in names:
        await put(link, name)
    time.sleep(3)
    members = farm.shard(0) if IS_CONTROL else farm.all("catalog")
    copy_folders(members, "old")
    for number in range(4):
        need(farm.run("mb", f"kh://later-{number}").returncode == 0, "a bucket cannot be made")
    restart(members, "latest", "old")
    need(until(lambda: "gone back in time" in str(farm.report()), 30), "the root does not stop")
    time.sleep(2)
    restart(members, "old", "latest")
    if not until(lambda: farm.report()["healthy"], 30):
        problems = farm.report()["problems"]
        codes = await heads(farm, names)
        return f"with every latest folder back, {len(names) - codes.count('OK')} of 20 heads fail: {problems}"


main(scene)
