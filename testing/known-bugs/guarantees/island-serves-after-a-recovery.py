"""The part that a recovery has abandoned gives stale reads, and confirms writes that the cluster never sees.

Promises 1, 5, 125 and 138. The root's members, one gateway and two of five storage nodes are out of reach. The owner
restores a backup onto new members, with `--abandon`. Then the network mends, and a client still has its old config.

Right: the old gateway serves nothing, or the recovery is refused. In the control only that gateway is out of reach.
"""

# Takes about 80 s.

from scene import *


def scenario(work):
    farm, owner = Cluster(work, gateways=2, storage=5), work / "owner"
    old = farm.client("old", through=farm.address("gateway-1"))
    names = [f"kh://media/{n}" for n in range(8)]
    for url in names:
        old.put(url, "old")
    farm.healthy()
    backup = farm.back_up(work / "catalog.backup")
    owner.mkdir()
    for (
        name
    ) in "cluster-id ca.pem ca.key token.pub token.key client.toml roster.json ledger.json".split():
        shutil.copy(farm.dir / name, owner)
    topology = (farm.dir / "topology.toml").read_text()
    for n, member in enumerate(farm.nodes("catalog")):
        topology = topology.replace(member["name"], f"catalog-0-{n + 3}")
        topology = topology.replace(
            f"port = {member['address'].split(':')[1]}\n", f"port = {900 + 2 * n}\n"
        )
    if not CONTROL:
        topology = re.sub(r'\[\[nodes]]\nname = "storage-[34]"[^[]*', "", topology)
    (work / "next.toml").write_text(topology)
    must("generate", work / "next.toml", owner, "--new-catalog")

    island = ("gateway-1",) if CONTROL else ("gateway-1", "catalog", "storage-3", "storage-4")
    farm.signal(signal.SIGSTOP, island)
    abandon = [] if CONTROL else ["storage-3", "storage-4"]
    recover = spawn(
        "recover", owner, "--yes", "--backup", backup, "--abandon", ",".join(["shard-0", *abandon])
    )
    said = ""
    while "Install the new" not in said and (line := recover.stderr.readline()):
        said += line
    print(said)
    if "Install the new" not in said:
        need(not CONTROL, "the recovery was refused")
        return False, f"the recovery was refused: {said[-300:]}"
    for home in sorted((owner / "nodes").iterdir()):
        role, quiet = (
            home.name.split("-")[0],
            {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL},
        )
        if role == "catalog":
            must(role, "--config", home / "config.toml", "--create")
            spawn(role, "--config", home / "config.toml", **quiet)
        elif not home.name.startswith(island):
            farm.kill(home.name)
            shutil.copytree(home, farm.dir / "nodes" / home.name, dirs_exist_ok=True)
            spawn(role, "--config", farm.dir / "nodes" / home.name / "config.toml", **quiet)
    print(*recover.communicate(timeout=120))
    need(recover.returncode == 0, "the recovery failed")
    new = Client(owner / "client.toml")
    for url in names:
        new.put(url, "newer")

    farm.signal(signal.SIGCONT, island)
    time.sleep(30)
    stale = sum(old.kh("cat", it, "--timeout=3s").stdout == "old" for it in names)
    is_confirmed = not old.kh(
        "cp", "-", "kh://media/late", "--timeout=10s", input="late"
    ).returncode
    seen = f"30 s after the network mended, {stale} of 8 reads are stale; a put is confirmed: {is_confirmed}"
    return (
        stale or is_confirmed,
        f"{seen}; the recovered cluster has it: {bool(new.text('kh://media/late'))}",
    )


main(scenario)
