"""The leader of a shard of five is cut off from the storage nodes, while the disk of the last member hangs. The leader
chooses that member as its successor again and again, and never one of the three that are well. No write succeeds.

Promises: a leader that lacks its witnesses hands over (133), and five serve with two members down (91).
Right: puts succeed again within seconds.
In the control, it is another follower whose disk hangs.
With `--new`, the leader that is cut off is that of a shard which is being added, and nothing else is wrong.
"""

# Takes about 50 s.

import subprocess
import sys
import time

from scene import (
    IS_CONTROL,
    code_of,
    dial,
    is_ready,
    leader,
    log_of,
    main,
    members_plan,
    need,
    put,
    shell,
    start,
    until,
)


async def new_shard(farm):
    start(farm)
    farm.add(members_plan(1))
    need(until(lambda: all(map(is_ready, farm.shard(1))), 20), "the new shard does not start")
    first = need(leader(farm.shard(1)), "it has no leader")
    farm.cut([next(it for it in farm.shard(1) if (it is first) != IS_CONTROL)], farm.all("storage"))
    try:
        if farm.run("admin", "apply", farm.dir, within=40).returncode == 0:
            return None
    except subprocess.TimeoutExpired:
        pass
    return f"apply does not end; {first} led, and {leader(farm.shard(1))} leads: {farm.report()['problems']}"


async def scene(farm):
    start(farm, members=5, storage=5)
    members, link = farm.shard(0), await dial(farm)
    first = need(leader(members), "there is no leader")
    hung = [it for it in members if it is not first][0 if IS_CONTROL else -1]
    shell("fsfreeze", "--freeze", hung.disk)
    await put(link, "a")
    farm.cut([first], farm.all("storage"))
    began = time.monotonic()
    while time.monotonic() < began + 40:
        if await code_of(put(link, "a"), 3) == "OK":
            return print(f"a put succeeds after {time.monotonic() - began:.0f} s")
    tries = log_of(first).count("handing over")
    return f"no put succeeds for 40 s; {first} has tried {tries} times to hand over, and {leader(members)} leads"


main(new_shard if "--new" in sys.argv else scene)
