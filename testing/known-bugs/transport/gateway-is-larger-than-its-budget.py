"""Promises 12 and 73. README: "no server uses more memory than its budget".

8,000 uploads send one block each to a gateway of 64 MiB, and stall. Right: the gateway's whole resident
set, its program included, stays within 64 MiB, as a catalog member's does. --control has 80 uploads.
"""

from scene import *


def scenario():
    cluster = Cluster("--gateway-memory=64MiB")
    crowd = Load(cluster, cluster.variant("little", memory="1MiB", timeout="3m"), clients=18)
    crowd.tell(f"rest-put {80 if CONTROL else 8000} 17000 1")
    time.sleep(15)
    status = Path(f"/proc/{cluster.nodes['gateway-0']['pid']}/status").read_text()
    whole, program = (
        int(status.split(f"{it}:")[1].split()[0]) // KIB for it in ("VmRSS", "RssFile")
    )
    return (
        whole > 64,
        f"the gateway has {whole} MiB resident, of which {program} MiB are its program",
    )


main(scenario)
