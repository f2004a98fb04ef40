"""The root shard has a bare majority, and only one storage node is up. A token cannot be revoked, and is still served.

Right (promise 431): the revocation binds. With --control the root has all its members.
"""

import time

from scene import CONTROL, issue, main, need, nodes, run_at, start


async def scene(farm):
    start(farm, nodes())
    token, gateway = issue(farm, "--grant=all:*"), farm.nodes["gateway-0"]
    is_served = lambda: not run_at(gateway, "ls", "kh://media", token=token).returncode
    follower = next(it for it in farm.shard(0) if not it.metrics()["catalog_is_leader"])
    for node in farm.all("storage")[1:] + ([] if CONTROL else [follower]):
        node.kill()
    time.sleep(5)
    need(is_served(), "the token is not served")
    done = farm.run("admin", "revoke", token, "--timeout=10s")
    time.sleep(5)
    if is_served():
        return f"the token is still served, after: {done.stderr.strip()}"


main(scene)
