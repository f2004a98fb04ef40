"""`recover --abandon storage-3,storage-4` retires the cluster, and then waits for ever for those two nodes.

Promises 139, 345 and 409; the help says "Do without these members, shards or storage nodes", and the runbook's example
abandons two storage nodes. Two of five storage nodes are dead. The owner's folder runs no node, as on several machines.

Right: the recovery ends, or it refuses before it retires anything. In the control one node is dead and abandoned.
"""

from scene import *


def scenario(work):
    farm, owner = Cluster(work, storage=5), work / "owner"
    farm.put("kh://media/film", "frames")
    farm.healthy()
    owner.mkdir()
    for (
        name
    ) in "cluster-id ca.pem ca.key token.pub token.key client.toml roster.json ledger.json".split():
        shutil.copy(farm.dir / name, owner)
    must("generate", farm.dir / "topology.toml", owner)
    dead = ("storage-4",) if CONTROL else ("storage-3", "storage-4")
    farm.kill(dead)
    farm.put("kh://media/poster", "it still serves")

    with open(work / "said", "w") as file:
        recover = spawn(
            "recover", owner, "--yes", "--abandon", ",".join(dead), stdout=file, stderr=file
        )
    said = (work / "said").read_text
    need(
        until(lambda: "Install the new" in said() or recover.poll() is not None, 60),
        "recover says nothing",
    )
    if recover.poll() is not None:
        need(not CONTROL and "retiring" not in said(), f"recover failed: {said()}")
        return False, "the recovery was refused, and changed nothing"
    for home in sorted((owner / "nodes").iterdir()):
        role, config = home.name.split("-")[0], farm.dir / "nodes" / home.name / "config.toml"
        if home.name not in dead:
            farm.kill(home.name)
            shutil.copytree(home, config.parent, dirs_exist_ok=True)
            role == "catalog" and must(role, "--config", config, "--create")
            spawn(role, "--config", config, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(lambda: recover.poll() is not None, 90)
    print(said())
    serves = not farm.kh("ls", "kh://media", "--timeout=10s").returncode
    return (
        recover.poll() != 0,
        f"recover's exit status after 90 s: {recover.poll()}; the cluster serves: {serves}; {said().splitlines()[-1]}",
    )


main(scenario)
