"""The machine that leads both the shard and the keepers is well over `retry_window` ahead. The others then refuse every write.

`retry_window` is 20 s here, and the clock 60 s ahead. It has not been shown with the default window.
Right (promises 9, 85 and 94): puts succeed. --control leaves the clock right.
"""
# Takes about 60 s.

import time

from clocks import set_clock, start_with_clocks
from scene import CONTROL, main, nodes, run_at, set_up


async def scene(farm):
    set_up(farm, "keeper", retry_window="20s")
    start_with_clocks(farm, nodes(gateway=3, keeper=3))
    machine = next(it for it in farm.shard(0) if it.metrics().get("catalog_is_leader")).machine
    for keeper in farm.all("keeper"):
        if keeper.machine != machine:
            keeper.kill()
    time.sleep(6)
    set_clock([it for it in farm.all() if it.machine == machine], 0 if CONTROL else 60)
    began = time.monotonic()
    while (taken := time.monotonic() - began) < 90:
        for gateway in farm.all("gateway"):
            done = run_at(gateway, "cp", "-", f"kh://media/{gateway}", text="playlist")
            if done.returncode and gateway.machine != machine:
                return f"after {taken:.0f} s, at a sound gateway: {done.stderr.strip()}"
        time.sleep(0.5)


main(scene)
