"""A client that reports false transit times makes another tenant's downloads wait for seconds, on an empty network.

The gateway takes them for a queue which all its connections meet, and narrows their shared window.
Right (S-7): a `cp` of 8 MiB takes under two seconds. With --control, the guest is as slow, but reports nothing.
"""
# Takes about 50 s.

import asyncio
import os
import random
import socket
import struct
import time

from scene import CONTROL, dial, issue, main, must, need, new_key, nodes, start
from wire import PONG

TIMES = 0x98


async def read_slowly(link, stop):
    send, began = link.frame, time.monotonic()

    def frame(kind, stream, payload=b"", is_late=False):
        age = time.monotonic() - began
        if kind == PONG and age > 2 and not is_late:
            return asyncio.get_running_loop().call_later(1.5, frame, kind, stream, payload, True)
        if not CONTROL:
            send(
                TIMES,
                0,
                struct.pack(
                    ">Qq",
                    int(time.time() * 1e6),
                    50 if age < 0.5 else 1_000_000 + random.randrange(1000),
                ),
            )
        send(kind, stream, payload)

    link.frame = frame
    while not stop.is_set() and not link.dead:
        async with link.open("get", {1: "media", 2: "film"}, 1) as stream:
            while not stop.is_set() and stream.closed is None:
                link.writer.get_extra_info("socket").setsockopt(
                    socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0
                )
                await asyncio.sleep(0.03 if time.monotonic() - began < 2 else 0.15)
                stream.blocks.clear()
                if stream.given - stream.received < 4:
                    stream.give(1)


async def scene(farm):
    start(farm, nodes())
    token, stop = issue(farm, "--tenant=guest", "--grant=all:*"), asyncio.Event()
    guest = lambda: dial(farm, "gateway-0", token)
    await (await guest()).call("create_bucket", {1: "media", 2: new_key()})
    for link in await guest(), await dial(farm, "gateway-0"):
        await link.put({1: "media", 2: "film", 3: new_key()}, os.urandom(8 << 20))

    async def download():
        await asyncio.sleep(2)
        began = time.monotonic()
        await asyncio.to_thread(must, farm, "cp", "kh://media/film", farm.root / "film")
        return time.monotonic() - began

    need((alone := await download()) < 1, "the machine is too busy")
    tasks = [asyncio.create_task(read_slowly(await guest(), stop)) for _ in range(8)]
    await asyncio.sleep(10)
    for _ in range(10):
        if (beside := await download()) > 2:
            break
    stop.set()
    await asyncio.wait(tasks, timeout=5)
    if beside > 2:
        return f"a download took {alone:.1f} s alone, and {beside:.1f} s beside a client that lies"


main(scene)
