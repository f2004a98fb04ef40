"""A sound shard's names fail after 90 s without the root shard, if another gateway is down too.

Right: only the root's names fail. With --control the other gateway stays up.
"""

# Takes about 130 s.

import time
from pathlib import Path

from scene import CONTROL, Cluster, main, need


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work, "--catalog-shards=2", gateways=2)
    user = farm.client("user", through=farm.address("gateway-0"), token=farm.token("--grant=all:*"))
    names = [f"kh://media/{number}" for number in range(16)]
    for name in names:
        user.put(name, "saved")
    farm.kill("catalog-0" if CONTROL else ("catalog-0", "gateway-1"))
    began = time.monotonic()
    name = need(next((it for it in names if user.text(it)), None), "no name is in the other shard")
    time.sleep(max(0, began + 115 - time.monotonic()))
    is_served = user.text(name) == "saved"
    return not is_served, f"the other shard's name is served: {is_served}"


main(scenario)
