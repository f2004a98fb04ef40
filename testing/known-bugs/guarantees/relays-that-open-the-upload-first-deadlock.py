"""Tasks that each pipe a download into a live upload stop each other, and fail, if they open the upload first.

The client has one connection of 16 slots, to keep the scene small.
Right: all are saved, since "if nothing moves, uploads pass the downloads that hold the slots, and the reverse".
With --control they open the download first.
"""
# Takes about 60 s.

import asyncio
import collections
import random

from scene import CONTROL, MIB, Cluster, library, main

TASKS = 100


async def relay(client, number):
    writer = client.writer("media", f"copy-{number}", live=True)
    sides = [writer, client.reader("media", "master")]
    first, second = sides[:: -1 if CONTROL else 1]
    try:
        async with first as one:
            await asyncio.sleep(random.random())
            async with second as other:
                writer, reader = (other, one) if CONTROL else (one, other)
                while piece := await reader.read(MIB // 16):
                    await writer.write(piece)
        return "saved"
    except OSError as error:
        return type(error).__name__


async def relay_all(config):
    async with library().AsyncClient(str(config)) as client:
        return collections.Counter(await asyncio.gather(*(relay(client, n) for n in range(TASKS))))


def scenario(work):
    cluster = Cluster(work, "--set=gateway.max_streams=16", "--set=keeper.grace=2s")
    cluster.put("kh://media/master", "x" * 3 * MIB)
    ends = asyncio.run(relay_all(cluster.client("one", connections=1).config))
    return ends["saved"] < TASKS, f"of {TASKS} tasks: {dict(ends)}"


main(scenario)
