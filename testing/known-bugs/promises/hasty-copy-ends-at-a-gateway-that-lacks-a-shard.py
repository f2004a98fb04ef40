"""A copy whose timeout is under 8 s spends all of it at a gateway that is cut off from its shard,
and fails, though two other gateways could serve it.

With --control the timeout is the default, and every copy succeeds.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from scene import main, need, start

NAMES = [f"kh://media/{number}" for number in range(40)]


async def scene(farm):
    start(farm, "copies")
    need(all(farm.run("cp", __file__, it).returncode == 0 for it in NAMES), "a put fails")
    farm.cut([farm.nodes["gateway-0"]], farm.shard(1))
    timeout = "--timeout=30s" if "--control" in sys.argv else "--timeout=5s"
    with ThreadPoolExecutor(8) as pool:
        copies = list(pool.map(lambda it: farm.run("cp", it, f"{it}-copy", timeout), NAMES))
    if failed := [it for it in copies if it.returncode]:
        return f"{len(failed)} of {len(NAMES)} copies failed: {failed[0].stderr.strip()}"


main(scene)
