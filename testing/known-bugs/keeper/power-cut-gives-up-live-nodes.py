"""A power cut between steps 3 and 4 of a change gives up nodes that were never dead, and loses objects.

Three machines each get a new disk in place of the old one: the operator deletes storage-Na from the
topology, adds storage-Nb, and follows the four steps of deployment.md. Before `apply`, all machines
lose power, and are started again with `machine up`. With --control there is no power cut.
"""

import random
import shutil

from scene import main, need, note, run, said, until, write_toml

MACHINES = ["m0", "m1", "m2"]


def hand_out(farm, net, disk, port):
    nodes = [
        {"name": "gateway-0", "role": "gateway", "machine": "m0", "port": 7400},
        {"name": f"storage-{{0..2}}{disk}", "role": "storage", "machine": "m{0..2}", "port": port},
        {
            "name": "catalog-0-{0..2}",
            "role": "catalog",
            "shard": 0,
            "machine": "m{0..2}",
            "port": 7420,
        },
        {"name": "keeper-{0..1}", "role": "keeper", "machine": "m{1..2}", "port": 7430},
    ]
    machines = {"m{0..2}": {"host": f"{net}.{{1..3}}", "cores": 2, "memory": "4GiB"}}
    topology, out = farm.root / "topology.toml", farm.root / "bundles"
    write_toml(topology, {"nodes": nodes, "machines": machines})
    done = run("generate", topology, farm.dir, "--bundles", out, "--set=keeper.dead_after=5s")
    need(done.returncode == 0, f"generate: {said(done)}")
    shutil.copytree(out, farm.root, dirs_exist_ok=True)


def on_each(farm, verb, *flags):
    for machine in MACHINES:
        done = run("machine", verb, farm.root / machine, *flags)
        need(done.returncode == 0, f"machine {verb}: {said(done)}")


def scene(farm, control):
    net = f"127.{random.randrange(1, 250)}.{random.randrange(1, 250)}"
    hand_out(farm, net, "a", 7410)
    on_each(farm, "up", "--create", "--detach")
    farm.healthy()
    need(farm.client("mb", "kh://media").returncode == 0, "the bucket cannot be made")
    need(farm.write("old", 100, 20_000), "the objects cannot be written")

    hand_out(farm, net, "b", 7412)  # Steps 1 to 3.
    on_each(farm, "up", "--detach")
    need(farm.show("before step 4")["healthy"], "the cluster is not healthy before step 4")
    if not control:
        on_each(farm, "down", "--force")
        on_each(farm, "up", "--detach")
        note("all machines have been killed, and started again with `machine up`")
    done = farm.client("admin", "apply", farm.dir, within=60)
    note(f"admin apply: {said(done)}")
    if done.returncode == 0:
        on_each(farm, "down", "--removed")  # "Stop it after `apply` has returned."
    until(lambda: (it := farm.report())["healthy"] or it.get("lost_chunks"), 15)
    farm.show("after apply")
    lost = farm.unreadable()
    return (
        bool(lost),
        f"apply exited with {done.returncode}, and {len(lost)} of {len(farm.saved)} saved objects cannot be read",
    )


main(scene)
