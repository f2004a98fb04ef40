"""A gateway is taken out of the topology while it is cut off, and goes on running.

It still finds itself in its own map, and nobody tells it of a revocation, which exits with 0.
"""

import asyncio
import subprocess

from scene import code_of, dial, main, need, shell, start


async def scene(farm):
    start(farm, "copies")
    token = shell(farm.program, "token", farm.dir, "--subject=thief", "--grant=all:*").strip()
    removed = farm.nodes["gateway-0"]
    farm.cut([removed], farm.shard(0))
    await asyncio.sleep(3)
    farm.generate(without=[removed])
    admin = [farm.program, "admin", "--config", farm.config_for(farm.nodes["gateway-1"].address)]
    shell(*admin, "apply", "--no-wait", farm.dir)
    revoked = await asyncio.to_thread(subprocess.run, [*admin, "revoke", token])
    if revoked.returncode:
        return None
    await asyncio.sleep(5)
    refusal = await code_of(dial(farm, "gateway-1", token))
    need(refusal == "Unauthenticated", "the control takes the token")
    if await code_of(dial(farm, "gateway-0", token)) == "OK":
        return "5 s after its revocation succeeded, the removed gateway takes the token"


main(scene)
