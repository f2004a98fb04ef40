"""One machine of three is an hour slow. Its gateway rightly refuses an expired token, until another machine is down.

Right (promises 123 and 125): the token stays refused. With --control, no machine goes down.
"""
# Takes about 50 s.

import time

from clocks import set_clock, start_with_clocks
from scene import CONTROL, issue, main, need, nodes, run_at, until


async def scene(farm):
    start_with_clocks(farm, nodes())
    token = issue(farm, "--grant=all:*", "--lifetime=2s")
    arguments = farm.nodes["gateway-0"], "ls", "kh://media", "--timeout=5s"
    is_served = lambda: run_at(*arguments, token=token).returncode == 0
    set_clock([it for it in farm.all() if it.machine == 0], -3600)
    time.sleep(15)
    need(not is_served(), "the token was never refused")
    if not CONTROL:
        farm.power_cut([it for it in farm.all() if it.machine == 1])
    if until(is_served, 45, 1):
        return "a token that had expired, and was refused, works again"


main(scene)
