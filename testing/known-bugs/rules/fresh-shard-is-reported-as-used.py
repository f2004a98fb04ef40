"""While keys move to a shard that is new and empty, the report says that it must be wiped.

Three shards are added, one after another, and `admin status` is read all the while.
"""

import json
import subprocess

from scene import KEELHAUL, Cluster, main, need, raw


def reproduce(folder, cleanup):
    farm = Cluster(folder, cleanup, "--storage=3", "--gateways=1")
    client, said = farm.connect(), set()
    need(client.make_bucket("films").code == 0, "no bucket")
    for number in range(600):
        need(client.put("films", f"name-{number % 300}", b"x").code == 0, "no object")
        if number % 3 == 0:
            client.call("delete", {1: "films", 2: f"name-{number % 300}", 3: raw.key()})
    for _ in range(3):
        command = [KEELHAUL, "cluster", "add", farm.dir, "shard"]
        adding = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cleanup.callback(adding.kill)
        while adding.poll() is None:
            report = json.loads(client.call("status", {}).body or "{}")
            lines = report.get("problems", []) + report.get("changes", [])
            said |= {it for it in lines if "earlier use" in it}
        need(adding.returncode == 0, "a shard cannot be added")
    print(
        "every shard was added, and got its keys. The report said meanwhile:",
        *sorted(said),
        sep="\n  ",
    )
    if said:
        return True, "the report told the operator to remove a shard that was new and well"
    return False, "no new shard was called used"


main(reproduce)
