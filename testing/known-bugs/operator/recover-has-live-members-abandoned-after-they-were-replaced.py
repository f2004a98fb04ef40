"""Once a shard's members have been replaced, `recover` of a healthy cluster is refused, and its own advice loses that shard.

Promises 339 (recovering a healthy cluster loses no object), 103 and 136 (advice and plans are true). Each member of shard 1 is
replaced in turn, with `cluster replace`, and the cluster is healthy after each. `recover` takes their former addresses for an
island, and says `--abandon NAMES`. Those are the names of the live members too.

Right: every object is there afterwards. With --control, `cluster apply` is run after the replacements, which no page asks for.
"""

import re

from scene import *

enter()


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3", "--catalog-shards=2")
    must("mb", "kh://media")
    (work / "in").mkdir()
    for number in range(100):
        (work / f"in/{number}").write_text("frames")
    must("sync", work / "in", "kh://media")
    for number in range(3):
        need(cluster.healthy(), "not healthy")
        must("cluster", "replace", cluster.dir, f"catalog-1-{number}")
    need(cluster.healthy(), "not healthy")
    if CONTROL:
        must("cluster", "apply", cluster.dir)

    done, advice = kh("recover", cluster.dir, "--yes"), None
    if done.returncode:
        say(done.stderr)
        need(advice := re.search(r"--abandon (\S+)", done.stderr), done.stderr)
        say(must("recover", cluster.dir, "--yes", "--abandon", advice[1]))
    if len(left := cluster.names("kh://media")) != 100:
        return f"a healthy cluster's recovery demanded `{advice and advice[0]}`, and then kept {len(left)} of 100 objects"


main(scenario)
