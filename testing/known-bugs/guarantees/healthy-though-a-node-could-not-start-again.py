"""The status is healthy though a node could not start again, since its `cluster_id` is wrong.

Promises 94 and 95. The certificate of a gateway's S3 front goes unchecked too, as does a separate
front. Right: the status is unhealthy. In the control the node's key is removed instead.
"""

# Takes about 25 s.

import json
import re
from pathlib import Path

from scene import CONTROL, Cluster, kh, main, need, until


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work)
    farm.healthy()
    config = farm.dir / "nodes/storage-0/config.toml"
    if CONTROL:
        config.with_name("node.key").unlink()
    else:
        wrong = 'cluster_id = "fdd66549fae56ba8"'
        config.write_text(re.sub("cluster_id = .*", wrong, config.read_text()))
    if until(lambda: "storage-0" in problems(farm), 15, 1):
        return False, "the status names the node"
    farm.healthy()
    farm.kill("storage-0")
    start = kh("cluster", "start", farm.dir, "storage-0")
    need(start.returncode, "the node starts")
    return True, f"it is healthy, and then a start says {start.stderr.splitlines()[-1]}"


def problems(farm: Cluster) -> str:
    return str(json.loads(farm.kh("admin", "status", "--json").stdout)["problems"])


main(scenario)
