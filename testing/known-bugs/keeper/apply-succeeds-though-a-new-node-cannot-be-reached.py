"""`admin apply` exits with 0 at once, and prints nothing, though no gateway reaches the storage node that it adds.

Promise 97, and deployment "Growing and shrinking": "A new shard or storage node is given nothing while most gateways
cannot reach it. `problems` then names it, and `apply` waits." That holds only if the keeper can reach the node.
Here its port is closed to everyone, as on a new machine whose firewall has not been opened.

Right: the command waits or fails. In the control the port is open, and the node has its share when it returns.
"""

from scene import CONTROL, main, must, said

NEW = {
    "name": "storage-4",
    "role": "storage",
    "machine": "local",
    "port": 9100,
    "domain": "storage-4",
}


def scene(farm):
    farm.up()
    farm.write("a", 200, 2000)
    farm.healthy()
    topology = farm.topology()
    must(farm.generate(topology | {"nodes": [*topology["nodes"], NEW]}))
    farm.start("storage-4")
    if not CONTROL:
        farm.shut_out(None, "storage-4")
    done = farm.client("admin", "apply", farm.dir, within=60)
    held = farm.chunks(farm.show("afterwards")).get("storage-4", 0)
    return (
        done.returncode == 0 and not held,
        f"`apply` gave {said(done)}, and the new node has {held} chunks",
    )


main(scene)
