"""A gateway that has left the topology, and cannot reach the root, shows every tenant to a revoked admin token.

Right (S-6): within seconds it stops serving, as it does for other clients. With --control, no link is cut.
"""

import time

from scene import CONTROL, issue, main, must, need, nodes, run_at, start, until


async def scene(farm):
    start(farm, nodes(gateway=2))
    first, second = farm.all("gateway")
    admin = issue(farm, "--subject=alice", "--admin")
    customer = issue(farm, "--tenant=hush-studio", "--grant=all:*")
    for arguments in ("mb", "kh://media"), ("cp", __file__, "kh://media/film"):
        run_at(second, *arguments, token=customer).check_returncode()
    status = lambda: (
        run_at(second, "admin", "status", "--json", "--timeout=15s", token=admin).stdout
    )
    need(until(lambda: "hush-studio" in status(), 20), "the status names no tenant")
    farm.generate(without=[second])
    must(farm, "admin", "apply", farm.dir)
    time.sleep(3)
    if not CONTROL:
        farm.cut([second], [*farm.shard(0), first])
    run_at(first, "admin", "revoke", admin).check_returncode()
    time.sleep(20)
    if "hush-studio" in status() + run_at(second, "top", "--once", token=admin).stdout:
        return "20 s after `revoke` succeeded, the token learns another tenant's name"


main(scene)
