"""Promise 73. A separate S3 front's `memory` pays for neither its program nor its connections.

Right: the front's whole resident set stays within its `memory` of 8 MiB, or that is refused or raised.
--control gives it 256 MiB.
"""

from scene import *


def scenario() -> tuple[bool, str]:
    memory = 256 if CONTROL else 8
    cluster = Cluster("--s3", f"--set=s3.memory={memory}MiB")
    status = Path(f"/proc/{cluster.nodes['s3-0']['pid']}/status").read_text()
    peak = int(status.split("VmHWM:")[1].split()[0]) // KIB
    return peak > memory, f"an idle front with a memory of {memory} MiB has held {peak} MiB"


main(scenario)
