"""One gateway of three is cut off from a shard that is not the root, and some copies fail.

The controls are puts, which go on at another gateway.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from scene import main, need, start


async def scene(farm):
    start(farm, "copies")
    sources = [f"kh://media/source-{it}" for it in range(8)]
    for url in sources:
        need(farm.run("cp", __file__, url).returncode == 0, "a put fails")

    def fails(number):
        time.sleep(number % 40 / 20)
        source = sources[number % 8] if number < 80 else __file__
        options = ["--timeout=10s", f"--idempotency-key={number}"]
        return farm.run("cp", source, f"kh://media/{number}", *options).returncode != 0

    farm.cut([farm.nodes["gateway-0"]], farm.shard(1))
    with ThreadPoolExecutor(160) as pool:
        failures = list(pool.map(fails, range(160)))
    need(not any(failures[80:]), "the controls fail")
    if any(failures):
        return f"{sum(failures)} of 80 copies failed, though two gateways were well"


main(scene)
