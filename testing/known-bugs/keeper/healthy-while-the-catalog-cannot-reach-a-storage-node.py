"""The status is healthy while no catalog member reaches one of three storage nodes. Stopping another ends all writes.

Promises 95, 98 and 85: while it is healthy, it is safe to stop any one failure domain, and writes go on.
Every write needs notes on two storage domains. The report asks what the gateways reach, and what the members reach
of each other, but not whether a shard reaches its witnesses. Here a firewall rule shuts the members out of storage-2.

Right: the status is unhealthy, or puts go on while storage-0 is stopped. The control has no such rule.
"""

# Takes about 80 s.

import time

from scene import CONTROL, main, must, said

MEMBERS, GROUP = ["catalog-0-0", "catalog-0-1", "catalog-0-2"], 61_001


def scene(farm):
    farm.up("--storage=3")
    for name in MEMBERS:
        farm.kill(name)
        farm.start(name, group=GROUP)
        farm.healthy()
    if not CONTROL:
        farm.shut_out(GROUP, "storage-2")
    time.sleep(30)
    must(farm.client("cp", "-", "kh://media/before", stdin=b"x"))
    if (
        not all(farm.report()["healthy"] for _ in range(5))
        or not farm.show("30 s later")["healthy"]
    ):
        return False, f"the status says {farm.report()['problems']}"
    farm.kill("storage-0")
    puts = [
        farm.client("cp", "--timeout=15s", "-", f"kh://media/after-{n}", stdin=b"x")
        for n in range(3)
    ]
    failed = [it for it in puts if it.returncode]
    farm.show("storage-0 is stopped")
    return bool(
        failed
    ), f"healthy; with one domain stopped, {len(failed)} of 3 puts failed ({said(puts[-1])})"


main(scene)
