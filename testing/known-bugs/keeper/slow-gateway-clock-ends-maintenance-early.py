"""Announced maintenance ends at once, and the rebuild begins, if the gateway's wall clock is behind.

Promises 166 and 315: maintenance delays a rebuild for its time, and `admin policy` shows the time left.
The gateway is 10 minutes behind, which is within `retry_window`, so writes work and the status is healthy.
With `--keeper` the gateway is right, and the keepers are 10 minutes ahead.

Right: `--for 8m` holds the rebuild back for 8 minutes, or is refused. In the control all clocks are true.
"""

import sys

from scene import CONTROL, main, must, said, until


def scene(farm):
    farm.up(settings=["keeper.dead_after=4s"])
    names, shift = (
        (["keeper-0", "keeper-1"], 600) if "--keeper" in sys.argv else (["gateway-0"], -600)
    )
    farm.kill(*names)
    farm.start(*names, env=farm.shifted_clock(0 if CONTROL else shift))
    farm.healthy()
    farm.write("a", 200, 2000)
    farm.healthy()
    announced = farm.client("admin", "maintenance", "storage-1", "--for", "8m")
    if announced.returncode:
        return False, f"the announcement was refused: {said(announced)}"
    held = lambda: sum(count for name, count in farm.chunks().items() if name != "storage-1")
    before = held()
    farm.kill("storage-1")
    is_rebuilt = until(lambda: held() > before + 20, 30)
    farm.show("storage-1 is down")
    policy = must(farm.client("admin", "policy")).stdout.decode().strip()
    return (
        is_rebuilt,
        f"within 30 s of 8 minutes, the other nodes got {held() - before} chunks; the policy says {policy!r}",
    )


main(scene)
