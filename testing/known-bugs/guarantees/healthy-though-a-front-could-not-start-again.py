"""The status is healthy though a separate S3 front could not start again, since it lists no fronts.

Promises 94 and 95. Right: the status names the front. In the control a storage node loses its key instead.
"""

# Takes about 25 s.

import json
from pathlib import Path

from scene import CONTROL, Cluster, main, until


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work, "--s3")
    farm.healthy()
    node, file = ("storage-0", "node.key") if CONTROL else ("s3-0", "keys.toml")
    (farm.dir / "nodes" / node / file).unlink()

    def is_named() -> bool:
        return node in str(json.loads(farm.kh("admin", "status", "--json").stdout)["problems"])

    if until(is_named, 15, 1):
        return False, "the status names the node"
    return True, f"the status says nothing of {node}, which has lost its {file}"


main(scenario)
