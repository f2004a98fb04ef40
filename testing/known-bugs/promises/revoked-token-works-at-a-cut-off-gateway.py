"""`admin revoke` exits with 0, while a gateway that is cut off from the root shard goes on taking the token.

The control is another gateway, which must refuse it.
"""

import asyncio

from scene import code_of, dial, main, need, put, shell, start


async def scene(farm):
    start(farm, "copies")
    mint = [farm.program, "token", farm.dir, "--subject=thief", "--grant=all:*"]
    token = shell(*mint).strip()
    thief, names = await dial(farm, "gateway-0", token), [f"name-{n}" for n in range(20)]
    for name in names:
        await put(thief, name)

    farm.cut([farm.nodes["gateway-0"]], farm.shard(0))
    await asyncio.sleep(3)
    done = await asyncio.to_thread(farm.run, "admin", "revoke", token)
    print(f"admin revoke exits with {done.returncode} {done.stderr.strip()}")
    await asyncio.sleep(15)
    if done.returncode:
        return None
    need(
        await code_of(dial(farm, "gateway-1", token)) == "Unauthenticated",
        "the control takes the token",
    )
    codes = await asyncio.gather(*(code_of(put(thief, it)) for it in names))
    if saved := codes.count("OK"):
        return f"15 s after its revocation succeeded, the token replaced {saved} of 20 objects"


main(scene)
