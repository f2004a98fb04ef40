"""Times `notify` on a backlog of events, alone and while it and its receiver are killed"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import re
import socket
import subprocess
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from .scene import Scene, Words, until

RECORD_BYTES = 8


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--events", type=int, default=100_000)
    parser.add_argument("--rounds", type=int, default=3)


def receive(listener: socket.socket, log: Path) -> None:
    """Notes each event's name, which is a number, before it answers."""
    file = os.open(log, os.O_WRONLY | os.O_APPEND)

    class Receiver(asyncio.Protocol):
        data = b""

        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            assert isinstance(transport, asyncio.Transport)
            self.transport = transport

        def data_received(self, data: bytes) -> None:
            self.data += data
            head, blank, body = self.data.partition(b"\r\n\r\n")
            if blank and len(body) >= int(re.findall(rb"(?i)content-length: (\d+)", head)[0]):
                (record,), self.data = json.loads(body)["Records"], b""
                os.write(file, record["keelhaul"]["name"].encode().rjust(RECORD_BYTES))
                self.transport.write(b"HTTP/1.1 204 No Content\r\n\r\n")

    async def serve() -> None:
        server = await asyncio.get_running_loop().create_server(Receiver, sock=listener)
        await server.serve_forever()

    asyncio.run(serve())


def has_place(scene: Scene, name: str) -> bool:
    return name in scene.run("bucket", "show", "kh://events")


def measure(scene: Scene, options: argparse.Namespace) -> None:
    scene.run("mb", "kh://events", "--feed")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    to = f"--to=http://127.0.0.1:{port}/"
    names = [f"calm-{it}" for it in range(options.rounds)] + ["kills"]
    commands: dict[str, Words] = {
        it: [scene.keelhaul, "notify", "kh://events", to, f"--name={it}"] for it in names
    }
    for name, command in commands.items():
        with scene.program(command, stderr=subprocess.DEVNULL):
            until("it has a place", partial(has_place, scene, name))
    (source := scene.folder / "source").mkdir()
    for number in range(options.events):
        (source / str(number)).write_bytes(b"x")
    scene.run("cp", "-r", f"{source}/", "kh://events/")
    for name, command in commands.items():
        deliver(scene, command, port, options.events, name == "kills")


def deliver(scene: Scene, command: Words, port: int, events: int, kills: bool) -> None:
    (log := scene.folder / "taken").write_bytes(b"")

    def start_receiver(stack: ExitStack) -> None:
        with socket.create_server(("127.0.0.1", port)) as listener:
            for _ in range(2):
                process = multiprocessing.Process(target=receive, args=(listener, log))
                process.start()
                stack.callback(process.join)
                stack.callback(process.kill)

    def taken() -> list[bytes]:
        text = log.read_bytes()
        return [text[it : it + RECORD_BYTES] for it in range(0, len(text), RECORD_BYTES)]

    def has_all() -> bool:
        return log.stat().st_size >= events * RECORD_BYTES and len(set(taken())) == events

    with ExitStack() as receiver, ExitStack() as notifier:
        start_receiver(receiver)
        start, count = time.monotonic(), 0
        notifier.enter_context(scene.program(command, stderr=subprocess.DEVNULL))
        while kills and not has_all():
            time.sleep(random.uniform(0.3, 1.3))
            if (count := count + 1) % 2:
                receiver.close()
                start_receiver(receiver)
            else:
                notifier.close()
                notifier.enter_context(scene.program(command, stderr=subprocess.DEVNULL))
        until("every event has come", has_all)
        rate = events / (time.monotonic() - start)
    print(
        f"{rate:6.0f} events a second, {count} kills, {len(taken()) - events} repeats", flush=True
    )
