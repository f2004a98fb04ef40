"""A restore forgets storage nodes that still drain, and calls the objects that they hold lost.

Promise (runbooks "Recovery"; 101, 344): data that has moved between storage nodes is found and repaired.
The runbook has the operator include "nodes that have been removed and still drain".

Three nodes are added after the backup, and get their share. They are then removed, and the restore comes
while they still drain. They run throughout, with their chunks.

Right behaviour: every object can be read within a minute. With --control, the backup is taken after they were added.
"""

import re

from scene import *

enter()


def scenario(work):
    cluster = Cluster(
        work,
        "--gateways=1",
        "--storage=3",
        "--set=keeper.dead_after=5s",
        "--set=keeper.erasure_coding=false",
    )
    must("mb", "kh://media")
    (work / "in").mkdir()
    for number in range(300):
        (work / f"in/{number}").write_text(f"{number:5}" * 20_000)
    must("cp", "-r", work / "in", "kh://media/in")
    cluster.back_up(work / "catalog.backup")
    added = must("cluster", "add", cluster.dir, "storage", "--count=6").split()
    if CONTROL:
        cluster.back_up(work / "catalog.backup")

    # With no keeper the drain makes no progress, as if it were a long one.
    cluster.crash("keeper-0", "keeper-1")
    topology = cluster.dir / "topology.toml"
    entries = re.split(r"(?m)^(?=\[)", topology.read_text())
    topology.write_text(
        "".join(it for it in entries if not any(f'name = "{name}"' in it for name in added))
    )
    must("generate", topology, cluster.dir)
    need(
        added[0] not in (cluster.dir / "roster.json").read_text(),
        "the nodes are still in the roster",
    )

    say(kh("recover", cluster.dir, "--backup", work / "catalog.backup", "--yes").stderr)
    cluster.healthy(60)
    status = cluster.status()
    say({key: status.get(key) for key in ("problems", "changes", "lost_chunks")})
    if kh("cp", "-r", "kh://media/in", work / "out", "--timeout=3s").returncode:
        return f"{status.get('lost_chunks')} of 300 objects are listed as lost, though nodes that run have them"


main(scenario)
