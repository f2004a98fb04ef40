"""`apply` takes a roster in which no keeper can be reached, and after that no roster can be applied, not even the old one.

Promises 96 and 436: a change can be interrupted, repeated or undone. deployment: "Running nodes need no restart."
The keepers' entry gets a wrong port (one entry, `keeper-{0..1}`, covers them all). The operator mends it, and applies again.

Right: the first is refused, or the second succeeds. With --control only one of the two keepers is mistyped.
"""

import re

from scene import *

enter()


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3")
    need(cluster.healthy(), "not healthy")
    right, wrong = cluster.dir / "topology.toml", work / "wrong.toml"
    text = right.read_text()
    for number, name in enumerate(["keeper-1"] if CONTROL else ["keeper-0", "keeper-1"]):
        port = cluster.nodes()[name]["address"].rsplit(":")[-1]
        text = re.sub(rf"port = {port}\b", f"port = {7430 + 2 * number}", text)
    wrong.write_text(text)
    for topology in (wrong, right):
        must("generate", topology, cluster.dir)
        done = kh("admin", "apply", cluster.dir, "--no-wait", "--timeout=20s")
        say(topology.name, "apply exits with", done.returncode, done.stderr.strip())
        time.sleep(5)
    if done.returncode:
        return f"the mended roster cannot be applied, and the status is {cluster.status() or 'unavailable'}: {done.stderr}"


main(scenario)
