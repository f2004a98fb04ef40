"""The part that a recovery has abandoned gives stale reads, if it has the root and half of the storage nodes.

Promises 1, 5, 125 and 138. The root, one gateway and three of five storage nodes are out of reach, and stay cut off
from the rest. The owner restores a backup onto new members, and a client still has its old config.

Right: the old gateway serves nothing. With --control the island has only two of the storage nodes.
"""

# Takes about 130 s.

import shutil
import signal
import subprocess

from scene import CONTROL, Client, Cluster, main, must, need, spawn, until

LOST = ["storage-2", "storage-3", "storage-4"][CONTROL:]
ISLAND = ("gateway-1", "catalog", *LOST)
OWNERS = "cluster-id ca.pem ca.key token.pub token.key client.toml roster.json ledger.json"


def plan_without_the_island(farm, work):
    (owner := work / "owner").mkdir()
    for name in OWNERS.split():
        shutil.copy(farm.dir / name, owner)
    topology = (farm.dir / "topology.toml").read_text()
    for n, member in enumerate(farm.nodes("catalog")):
        port = member["address"].split(":")[1]
        topology = topology.replace(member["name"], f"catalog-0-{n + 3}")
        topology = topology.replace(f"port = {port}\n", f"port = {900 + 2 * n}\n")
    for n, node in enumerate(farm.nodes(tuple(LOST))):
        port = node["address"].split(":")[1]
        topology = topology.replace(node["name"], f"storage-{n + 5}")
        topology = topology.replace(f"port = {port}\n", f"port = {920 + 2 * n}\n")
    (work / "next.toml").write_text(topology)
    must("generate", work / "next.toml", owner, "--new-catalog")
    return owner


def install(farm, owner):
    for home in sorted((owner / "nodes").iterdir()):
        role, old = home.name.split("-")[0], farm.dir / "nodes" / home.name
        if home.name in ISLAND:
            continue
        if old.exists():
            farm.kill(home.name)
            shutil.copytree(home, old, dirs_exist_ok=True)
        config = (old if old.exists() else home) / "config.toml"
        if role == "catalog":
            must(role, "--config", config, "--create")
        spawn(role, "--config", config, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def scenario(work):
    farm = Cluster(work, gateways=2, storage=5)
    farm.restart("gateway-1", group=4242)
    old = farm.client("old", through=farm.address("gateway-1"))
    old.put("kh://media/a", "")
    backup, owner = farm.back_up(work / "catalog.backup"), plan_without_the_island(farm, work)

    farm.cut(4242, tuple(it["name"] for it in farm.nodes("storage") if it["name"] not in LOST))
    farm.signal(signal.SIGSTOP, ISLAND)
    # The nodes that replace them do not run yet.
    abandon = ",".join(["shard-0", *LOST, *(f"storage-{n + 5}" for n in range(len(LOST)))])
    recover = spawn("recover", owner, "--yes", "--backup", backup, "--abandon", abandon)
    said = ""
    while "Install the new" not in said:
        said += need(recover.stderr.readline(), f"the recovery was refused: {said}")
    install(farm, owner)
    said = recover.communicate(timeout=200)
    need(recover.returncode == 0, f"the recovery failed: {said}")
    Client(owner / "client.toml").must("rm", "kh://media/a")

    farm.signal(signal.SIGCONT, ISLAND)
    is_stale = until(lambda: old.text("kh://media/a") is not None, 20)
    return is_stale, f"the island serves an object that has been deleted since: {is_stale}"


main(scenario)
