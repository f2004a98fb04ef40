"""Errands for the gateways' caches, and for downloads that are fetched as ranges."""

import asyncio
import contextlib
import hashlib
import random
from typing import Any

from clients import Command
from content import body, digest
from live_clients import Interfaces
from wire import BLOCK, Error, new_key

RANGED_BYTES = 33 << 20
TAKES: dict[int, int] = {}  # The content of each version that has been uploaded.


async def read_what_is_popular(load: Any) -> None:
    """Many read a name at once, and some give up. It is then replaced or deleted, and read again."""

    async def read(gateway: str) -> None:
        await asyncio.sleep(random.choice([0, 0, 0.05]))
        wanted = random.choice([None, ["from", random.randrange(20 * BLOCK), 0]])
        await load.read(name, limit=random.choice([5, 5, 5, 0.005]), range=wanted, via=gateway)

    name = f"hot/popular/{next(load.ids)}"
    for op in ("put", random.choice(["put", "delete"])):
        size = load.size_for(name, random.choice([3000, 400_000, 1_600_000]))
        await load.drive(load.new(op, name, size=size if op == "put" else None))
        gateways = random.choices(list(load.scene["gateways"]), k=2)
        await asyncio.gather(*map(read, gateways * 4))


async def download_in_ranges(load: Any) -> None:
    """Two takes of one size replace each other many times a second, by undos, which move no bytes."""
    command, python = Command(load.scene), Interfaces.of(load).python
    at = (f"{load.scene['bucket']}-kept", "ranged")
    url = "kh://" + "/".join(at)

    async def swap() -> None:
        while True:
            for version in TAKES:
                request = {1: at[0], 2: at[1], 3: new_key(), 5: {1: version}}
                await load.insist(lambda link, it=request: link.call("set", it))
            await asyncio.sleep(0.02)

    async def fetch(how: str, path: Any) -> Any:
        with python.errors():
            if how == "get":
                return await python.client.get(*at)
            await (
                command.run({}, "cp", url, path)
                if how == "cp"
                else python.client.get_file(*at, path)
            )
        return path.read_bytes()

    with contextlib.suppress(Error), command.file() as path:
        while len(TAKES) < 2:
            data = body(content := len(TAKES) + 2, RANGED_BYTES)
            answer = await command.run({}, "cp", "-", url, "--json", data=data)
            TAKES[command.info(answer)["version"]] = content
        swapping, how = load.spawn(swap()), random.choice(["cp", "get", "get_file"])
        try:
            sha = hashlib.sha1(await fetch(how, path)).hexdigest()[:16]
            is_one = sha in [digest(it, 0, RANGED_BYTES) for it in TAKES.values()]
            load.claim([6, 52, 180], is_one, f"{how} in ranges gave bytes of no one version")
        except Error:
            load.claim([115, 180], not path.exists(), f"{how} in ranges failed, and left a file")
        finally:
            swapping.cancel()
    await asyncio.sleep(4 * load.is_running)
