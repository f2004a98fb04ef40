"""Promise 73. README: "no server uses more memory than its budget".

Storage nodes of 32 MiB take 2,000 uploads that each send one block, and stall. Right: a node's whole resident
set, its program included, stays within 32 MiB. A keeper and a front of its own do not pay for their programs either.
--control gives the nodes 256 MiB.
"""

from scene import *


def scenario():
    budget = 256 if CONTROL else 32
    cluster = Cluster(f"--set=storage.node.memory={budget}MiB")
    Load(cluster, clients=4).tell("rest-put 2000 17000 1")
    time.sleep(10)
    status = Path(f"/proc/{cluster.nodes['storage-0']['pid']}/status").read_text()
    peak, program = (
        int(status.split(f"{it}:")[1].split()[0]) // KIB for it in ("VmHWM", "RssFile")
    )
    return peak > budget, f"the node has held {peak} MiB, of which {program} MiB are its program"


main(scenario)
