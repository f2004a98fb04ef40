"""`cluster remove DIR gateway-1 --give-up` is refused, but stays in the topology, and the next change carries it out.

Promise 440: a refused `cluster drain` or `remove` undoes its edit. With --shard it is shard-1.
Right: it either succeeds, or leaves the topology and client.toml as they were. The control has no `--give-up`.
"""

import sys

from scene import CONTROL, main, said

NAME = "shard-1" if "--shard" in sys.argv else "gateway-1"


def scene(farm):
    farm.up("--storage=3", *["--catalog-shards=2"] * (NAME == "shard-1"), gateways=2)
    config = (farm.dir / "client.toml").read_text()
    done = farm.cluster("remove", NAME, *["--give-up"] * (not CONTROL))
    drained = [it["name"] for it in farm.topology()["nodes"] if it.get("drain")]
    changed = (farm.dir / "client.toml").read_text() != config
    return bool(
        done.returncode and (drained or changed)
    ), f"{said(done)}; the topology drains {drained}; client.toml changed: {changed}"


main(scene)
