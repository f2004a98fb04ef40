"""`generate` and `apply` exit with 0 for a topology that gives the storage nodes other disks, in two steps.

Promises 97 and 436. `generate` refuses the new folders, and advises other ports. The operator gives other ports, and
generates. Before starting anything, he puts the usual ports back (the firewall has those), and generates again.

Right: the last `generate` or `apply` refuses, warns or waits. In the control the step with other ports is left out.
"""

import shutil

from scene import CONTROL, main, said

OLD = [f"storage-{n}" for n in range(4)]


def scene(farm):
    farm.up(settings=["keeper.erasure_coding=false"])
    farm.write("a", 50, 2000)
    farm.healthy()
    topology = farm.topology()
    nodes = [it for it in topology["nodes"] if it["name"] in OLD]
    ports = [it["port"] for it in nodes]
    for n, node in enumerate(nodes):
        (folder := farm.root / f"new-disk-{n}").mkdir()
        node["data_dir"] = str(folder)
    if not CONTROL:
        for n, node in enumerate(nodes):
            node["port"] = 9100 + 4 * n
        farm.generate(topology)
        for node, port in zip(nodes, ports):
            node["port"] = port
    generated = farm.generate(topology)
    if generated.returncode or b"warning" in generated.stderr:
        return False, f"`generate` gave {said(generated)}"
    applied = farm.client("admin", "apply", farm.dir)
    if applied.returncode or b"warning" in applied.stderr:
        return False, f"`apply` gave {said(applied)}"
    farm.kill(*OLD)
    for name in OLD:
        shutil.rmtree(farm.home(name) / "data")
    farm.start(*OLD)
    lost = farm.unreadable()
    return (
        bool(lost),
        f"`apply` exited with 0; without the old disks, {len(lost)} of {len(farm.saved)} objects cannot be read",
    )


main(scene)
