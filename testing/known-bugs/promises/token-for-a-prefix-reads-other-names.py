"""A token that may only write under one prefix reads other names from the place that `notify --existing` keeps.

Right (S-4): it is refused, or given no name that it could not list. With --control, there is no `--existing`.
"""

import asyncio
import contextlib
import re
import subprocess

from scene import CONTROL, Error, code_of, dial, issue, main, must, need, nodes, put, start
from wire import OPERATIONS

OPERATIONS["places"] = 81


async def receive(reader, writer):
    with contextlib.suppress(EOFError, OSError, asyncio.CancelledError):
        while head := await reader.readuntil(b"\r\n\r\n"):
            await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
            await asyncio.sleep(0.05)
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


async def scene(farm):
    start(farm, nodes())
    must(farm, "bucket", "set", "kh://media", "--feed")
    owner = await dial(farm, "gateway-0")
    for first in range(0, 5000, 100):
        await asyncio.gather(*(put(owner, f"private/{first + it}.mov") for it in range(100)))
    guest = await dial(farm, "gateway-0", issue(farm, "--grant=write:media/inbox/"))
    need(await code_of(guest.page("list", {1: "media", 2: "private/"})) == "Forbidden", "it lists")

    server = await asyncio.start_server(receive, "127.0.0.1", 0)
    options = ["--jobs=16", f"--to=http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"]
    options += [] if CONTROL else ["--existing"]
    notifier = subprocess.Popen(farm.command("notify", "kh://media", "--name=index", *options))
    try:
        for _ in range(200):
            await asyncio.sleep(0.1)
            if name := re.search(rb"private/\w+\.mov", await guest.page("places", {1: "media"})):
                return f"a token with only write:media/inbox/ has read the name {name[0].decode()}"
        need(notifier.poll() is None, "the notifier has ended")
    except Error as error:
        need(error.code == "Forbidden", error)
    finally:
        notifier.kill()


main(scene)
