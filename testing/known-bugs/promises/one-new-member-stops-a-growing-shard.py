"""A shard grows from three members to five, and firewalls do not yet let one new member dial the old ones.

The shard then serves nobody, though four of its members are sound and reach each other.
Right: it does not change over, or serves again within 30 s. With --control there is no firewall.
"""
# Takes about 45 s.

import asyncio
import time

from scene import CONTROL, PORTS, head, log_of, main, must, nodes, shell, start, until

from farm import Node  # isort: skip


async def scene(farm):
    start(farm, nodes(storage=5))
    must(farm, "cp", __file__, "kh://media/film")
    first, new = farm.shard(0), [Node(farm, f"catalog-0-{n}", n) for n in (3, 4)]
    farm.nodes |= {it.name: it for it in new}
    farm.generate()
    shell("nft", "add chain ip rig ports { type filter hook forward priority 1; }")
    for member in [] if CONTROL else first:
        match = f"ip saddr {new[1].ip} ip daddr {member.ip} tcp dport {PORTS['catalog']}"
        shell("nft", f"add rule ip rig ports {match} drop")
    for member in new:
        member.start()
    until(lambda: any("grows to five" in log_of(it) for it in first), 20)
    end = time.monotonic() + 30
    while time.monotonic() < end:
        await asyncio.sleep(2)
        if await head(farm, "film") == "OK":
            return None
    return "30 s after it changed over, the shard serves nobody"


main(scene)
