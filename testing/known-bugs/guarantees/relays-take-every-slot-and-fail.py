"""Tasks that each pipe a download into an upload all fail, once there are more of them than the client has slots.

The downloads take every slot and wait for their uploads, which wait for a slot. The slots are cut to 16 here.
Right: all 24 are saved, some after others. In the control there are 8 tasks.
"""

# Takes about 30 s.

import asyncio
from pathlib import Path

from scene import CONTROL, Cluster, library, main

TASKS = 8 if CONTROL else 24


async def relay_all(config: Path) -> list[BaseException | None]:
    options = {"connections": 1, "timeout": 10, "memory": "16MiB"}
    async with library().AsyncClient(str(config), **options) as client:
        await client.put("media", "master", bytes(20 << 20))

        async def relay(number: int) -> None:
            async with client.reader("media", "master") as reader:
                await client.put("media", f"copy-{number}", reader)

        return await asyncio.gather(*map(relay, range(TASKS)), return_exceptions=True)


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work, "--set=gateway.max_streams=16")
    saved = asyncio.run(relay_all(farm.config)).count(None)
    return saved < TASKS, f"{saved} of {TASKS} relays were saved"


main(scenario)
