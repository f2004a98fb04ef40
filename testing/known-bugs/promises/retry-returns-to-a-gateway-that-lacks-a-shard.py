"""A copy fails at a gateway that is cut off from one shard, though two slow gateways could make it.

With --control no gateway is cut off, and every copy succeeds through the same slow gateways.
"""

import asyncio
import importlib
import signal
import sys
from pathlib import Path

from scene import main, need, start

COPIES, SOURCES = 300, 47


def python_library():
    homes = (Path(f"target/python-{it}") for it in ("release", "dev"))
    packages = [it for home in homes for it in home.absolute().glob("lib/*/site-packages")]
    need(packages, "run `sdk/python/install target dev` first")
    sys.path.append(str(packages[0]))
    return importlib.import_module("keelhaul")


async def starve(nodes):
    """They run in short turns, as on an overloaded machine."""
    while True:
        for what, seconds in ((signal.SIGSTOP, 0.6), (signal.SIGCONT, 0.1)):
            for node in nodes:
                node.signal(what)
            await asyncio.sleep(seconds)


async def scene(farm):
    keelhaul = python_library()
    start(farm, "copies")
    config = farm.dir / "impatient.toml"
    config.write_text(f'{(farm.dir / "client.toml").read_text()}timeout = "10s"\n')
    clients = [keelhaul.AsyncClient(config) for _ in range(6)]
    for number in range(SOURCES):
        await clients[number % len(clients)].put("media", f"{number}/source", b"bytes")

    async def fails(number):
        await asyncio.sleep(number / 15)
        names = ("media", f"{number % SOURCES}/source", "media", f"{number}/copy")
        try:
            await clients[number % len(clients)].copy(*names, idempotency_key=str(number))
        except keelhaul.Error:
            return True
        return False

    first, *others = farm.all("gateway")
    if "--control" not in sys.argv:
        farm.cut([first], farm.shard(1))
    starving = asyncio.create_task(starve(others))
    failures = sum(await asyncio.gather(*map(fails, range(COPIES))))
    starving.cancel()
    if failures:
        return f"{failures} of {COPIES} copies failed"


main(scene)
