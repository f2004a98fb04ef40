"""Storage nodes that are given other machines count as empty disks, and `apply` says that all is done.

The operator moves the three storage nodes to new machines by changing their `machine` in the
topology, as one does for a catalog member, and follows the four steps of deployment.md. With
--control the nodes on the new machines get new names too.
"""

import random
import shutil

from scene import main, need, note, run, said, until, write_toml


def hand_out(farm, net, names, machines):
    nodes = [
        {"name": "gateway-0", "role": "gateway", "machine": "m0", "port": 7400},
        {"name": names, "role": "storage", "machine": machines, "port": 7410},
        {
            "name": "catalog-0-{0..2}",
            "role": "catalog",
            "shard": 0,
            "machine": "m{0..2}",
            "port": 7420,
        },
        {"name": "keeper-{0..1}", "role": "keeper", "machine": "m{1..2}", "port": 7430},
    ]
    hosts = {"m{0..5}": {"host": f"{net}.{{1..6}}", "cores": 2, "memory": "4GiB"}}
    topology, out = farm.root / "topology.toml", farm.root / "bundles"
    write_toml(topology, {"nodes": nodes, "machines": hosts})
    done = run("generate", topology, farm.dir, "--bundles", out)
    if done.returncode == 0:
        shutil.copytree(out, farm.root, dirs_exist_ok=True)
    return done


def on(farm, numbers, verb, *flags):
    for number in numbers:
        done = run("machine", verb, farm.root / f"m{number}", *flags)
        need(done.returncode == 0, f"machine {verb}: {said(done)}")


def scene(farm, control):
    net = f"127.{random.randrange(1, 250)}.{random.randrange(1, 250)}"
    need(hand_out(farm, net, "storage-{0..2}", "m{0..2}").returncode == 0, "generate fails")
    on(farm, [0, 1, 2], "up", "--create", "--detach")
    farm.healthy()
    need(farm.client("mb", "kh://media").returncode == 0, "the bucket cannot be made")
    need(farm.write("old", 100, 20_000), "the objects cannot be written")

    done = hand_out(farm, net, "storage-{3..5}" if control else "storage-{0..2}", "m{3..5}")
    if done.returncode == 0:
        on(farm, [3, 4, 5], "up", "--detach")
        done = farm.client("admin", "apply", farm.dir, within=90)
    note(f"generate and apply: {said(done)}")
    if done.returncode == 0:
        on(farm, [0, 1, 2], "down", "--removed")
    until(lambda: (it := farm.report())["healthy"] or it.get("lost_chunks"), 15)
    farm.show("after apply")
    lost = farm.unreadable()
    return (
        bool(lost),
        f"the change exited with {done.returncode}, and {len(lost)} of {len(farm.saved)} saved objects cannot be read",
    )


main(scene)
