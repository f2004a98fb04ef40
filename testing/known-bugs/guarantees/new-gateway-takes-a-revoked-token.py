"""A gateway that is being added serves reads for a token whose revocation has just succeeded.

A revocation is told only to the gateways that the cluster map lists. This one runs, but is not listed yet, since the
keepers are paused. Right: it refuses the token at once. In the control it has been listed.
"""

# Takes about 30 s.

import signal
from pathlib import Path

from scene import CONTROL, Cluster, library, main, need, until


def scenario(work: Path) -> tuple[bool, str]:
    farm, keelhaul = Cluster(work), library()
    farm.put("kh://media/film", "frames")
    if not CONTROL:
        farm.signal(signal.SIGSTOP, "keeper")
    adding = farm.spawn("cluster", "add", farm.dir, "gateway")
    need(until(lambda: any(it["pid"] for it in farm.nodes("gateway-1")), 30), "it is not started")
    need(not CONTROL or adding.wait(60) == 0, "it is not added")
    served = 0
    for number in range(5):
        token = farm.token("--grant=read:*", f"--subject=reader-{number}")
        reader = farm.client(f"reader-{number}", farm.address("gateway-1"), token=token)
        need(until(lambda it=reader: it.text("kh://media/film"), 30), "it does not serve")
        client = keelhaul.Client(str(reader.config), timeout=2)
        client.get("media", "film")
        farm.must("admin", "revoke", token)
        try:
            served += client.get("media", "film") == b"frames"
        except keelhaul.Error:
            pass
    return served > 0, f"{served} of 5 revoked tokens could read"


main(scenario)
