"""One live upload, or one follow, by each interface. The native ones resume as O-160 and O-166 say."""

import asyncio
import base64
import contextlib
import dataclasses
import functools
import json
import os
import random
import shlex
import signal
import time
from collections.abc import AsyncIterator
from typing import Any

from farm import shell
from libraries import Go, JobFailed, Python
from wire import BLOCK, Error, Fixed, crc64, decode, info, new_key

WAIT_S, POLL_S, PATIENCE_S = 8, 0.02, 4
PASSING = {"Busy", "Draining", "Unavailable", "Superseded", "NoDial", "Lost", "OutcomeUnknown"}
SAYINGS = {
    "the outcome is unknown": "OutcomeUnknown",
    "condition failed": "ConditionFailed",
    "not found": "NotFound",
    "has not been saved": "UploadAborted",
    "range": "BadRange",
}


@dataclasses.dataclass
class Upload:
    by: str
    fate: str
    content: int
    data: bytes
    key: Any = dataclasses.field(default_factory=new_key)
    shares_key: bool = False
    produced: int = 0
    is_complete: bool = False
    marked: float | None = None  # When its end mark first left.
    vias: list[str] = dataclasses.field(default_factory=list)

    @property
    def is_abandoned(self) -> bool:
        return self.fate in ("cancelled", "killed")

    def mark(self) -> None:
        self.marked = self.marked or time.monotonic()

    async def pieces(self) -> AsyncIterator[bytes]:
        at = 0
        while at < self.produced or not self.is_complete:
            if at < self.produced:
                yield self.data[at : (at := self.produced)]
            await asyncio.sleep(POLL_S)


@dataclasses.dataclass
class Follower:
    by: str
    offset: int
    stalls_until: asyncio.Event | None
    data: bytearray = dataclasses.field(default_factory=bytearray)
    has_ended: bool = False
    vias: list[str] = dataclasses.field(default_factory=list)

    async def take(self, piece: bytes) -> None:
        self.data += piece
        if self.stalls_until:
            await self.stalls_until.wait()


def error_of(said: str) -> Exception:
    code = next((code for saying, code in SAYINGS.items() if saying in said), "Failed")
    error: Exception = Error(code, said[-200:], code != "OutcomeUnknown")
    return error


class Interfaces:
    @classmethod
    @functools.cache
    def of(cls, load: Any) -> "Interfaces":
        return cls(load)

    def __init__(self, load: Any) -> None:
        self.native, self.bucket = load.native, f"{load.scene['bucket']}-live"
        self.scene = load.scene | {"bucket": self.bucket}
        self.python, self.go = Python(self.scene), Go(self.scene)
        self.paths = {
            "PUT": self.presign("--method=PUT", "--live"),
            "GET": self.presign("--follow", f"--wait={WAIT_S}s"),
        }

    def presign(self, *options: str) -> str:
        command = [self.scene["program"], "presign", f"kh://{self.bucket}/", "--prefix", *options]
        command += ["--expires=1d", "--endpoint=http://front", "--config", self.scene["config"]]
        return str(shell(*command)).strip().removeprefix("http://front")

    def if_free(self, by: str) -> str:
        return "native" if by == "go" and self.go.idle.qsize() < 3 else by

    def write(self, name: str, upload: Upload) -> Any:
        return getattr(self, f"write_by_{upload.by}")(name, upload)

    def follow(self, name: str, follower: Follower) -> Any:
        return getattr(self, f"follow_by_{follower.by}")(name, follower)

    async def write_by_native(self, name: str, upload: Upload) -> Any:
        request = {1: self.bucket, 2: name, 3: upload.key, 10: Fixed(random.getrandbits(63) + 1)}
        request[4] = {1: 1} if upload.fate == "if-absent" else None
        for _ in range(4 if upload.shares_key else 40):
            upload.vias.append(random.choice(list(self.scene["gateways"])))
            try:
                link = await asyncio.wait_for(self.native.dial(upload.vias[-1]), PATIENCE_S)
                with contextlib.closing(link):
                    return await self.attempt(link, request, upload)
            except (Error, TimeoutError) as error:
                code = getattr(error, "code", "Lost")
                if code not in PASSING and not (code == "WrongPrefix" and upload.shares_key):
                    raise Error(code, str(error), code == "ConditionFailed") from None
                request |= {8: 1, 9: code == "WrongPrefix" or None}
            await asyncio.sleep(random.choice([0, 0.3, 1]))
        raise Error("Unavailable")

    async def attempt(self, link: Any, request: dict[int, Any], upload: Upload) -> Any:
        data, salt, at = upload.data, random.getrandbits(64), 0
        async with link.open("put", request | {7: Fixed(salt)}) as stream:
            if request.get(8):
                await asyncio.wait_for(stream.until(lambda: stream.head is not None), PATIENCE_S)
                saved, salt = decode(stream.head.get(1, b"")), stream.head.get(2, 0)
                if saved.get(2, 0) != crc64(data[: (at := saved.get(1, 0))]):
                    raise Error("WrongPrefix", f"of {at} bytes")
            shown = at
            while stream.closed is None and (shown < upload.produced or not upload.is_complete):
                if shown < (produced := upload.produced):
                    whole = produced // BLOCK * BLOCK
                    async with asyncio.timeout(3 * PATIENCE_S):
                        await stream.send(data, salt, at, whole)
                        await stream.send(data, salt ^ (1 << 64) - 1, max(shown, whole), produced)
                    at, shown = whole, produced
                    if random.random() < 0.05:
                        await asyncio.sleep(0.1)
                        link.close()
                await asyncio.sleep(POLL_S)
            if stream.closed is not None or not upload.is_abandoned:
                async with asyncio.timeout(3 * PATIENCE_S):
                    await stream.send(data, salt, at, len(data))
                    if stream.closed is None:
                        upload.mark()
                    stream.end({1: len(data), 2: Fixed(crc64(data))})
                    return info(await stream.answer())["version"]
            if upload.fate == "killed":
                link.close()
        await asyncio.sleep(0.1)  # The cancel must leave before the connection closes.
        raise Error("Abandoned")

    async def follow_by_native(self, name: str, follower: Follower) -> Any:
        """It also moves to another gateway for no reason, and whenever it has heard nothing for long."""
        ticket = None
        while True:
            at = follower.offset + len(follower.data)
            request = {1: self.bucket, 2: name, 3: at, 4: WAIT_S * 1000, 5: ticket}
            follower.vias.append(random.choice(list(self.scene["gateways"])))
            try:
                async with asyncio.timeout(PATIENCE_S + WAIT_S):
                    link = await self.native.link({"via": follower.vias[-1]}, "follower")
                    async with link.open("follow", request, 16) as stream:
                        await stream.until(lambda it=stream: it.head is not None)
                        ticket = ticket or stream.head[1]
                        async for block in stream.body(stream.head.get(2, 0), at):
                            await follower.take(block)
                            if random.random() < 0.02:
                                raise Error("Lost")
                        return info(await stream.answer())["version"]
            except (Error, TimeoutError) as error:
                if getattr(error, "code", "Lost") not in PASSING:
                    raise
            await asyncio.sleep(0.05)

    @contextlib.asynccontextmanager
    async def command(self, *arguments: str, **options: Any) -> AsyncIterator[Any]:
        options |= dict.fromkeys(["stdin", "stdout", "stderr"], asyncio.subprocess.PIPE)
        options["env"] = os.environ | {"TOKIO_WORKER_THREADS": "2"}
        program, config = self.scene["program"], f"--config={self.scene['config']}"
        # A shell that starts the rig in the background ignores SIGINT, and so would the command.
        line = "env", "--default-signal=INT", program, *arguments, config
        process = await asyncio.create_subprocess_exec(*line, **options)
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    @staticmethod
    async def output_of(process: Any) -> Any:
        output, said = await process.communicate()
        if process.returncode:
            raise error_of(said.decode(errors="replace").strip().split("\n")[-1])
        return output

    async def write_by_command(self, name: str, upload: Upload) -> Any:
        options = ["--live", "--json"] + ["--if-absent"] * (upload.fate == "if-absent")
        # An empty pipe replaces no bytes unless it is said to be empty.
        options += ["--size=0"] * (not upload.data)
        async with self.command("cp", "-", f"kh://{self.bucket}/{name}", *options) as process:
            with contextlib.suppress(ConnectionError):
                async for piece in upload.pieces():
                    process.stdin.write(piece)
                    await process.stdin.drain()
            if upload.is_abandoned:
                process.send_signal(signal.SIGKILL if upload.fate == "killed" else signal.SIGINT)
                await process.stderr.read()
                raise Error("Abandoned")
            upload.mark()
            process.stdin.close()
            return json.loads(await self.output_of(process))["version"]

    async def write_by_exec(self, name: str, upload: Upload) -> Any:
        """The program passes on what we write to a named pipe, and then ends as its fate says."""
        with contextlib.ExitStack() as stack:
            os.mkfifo(path := self.scene["scratch"] / f"pipe-{upload.content}")
            stack.callback(path.unlink)
            pipe = stack.enter_context(os.fdopen(os.open(path, os.O_RDWR | os.O_NONBLOCK), "wb", 0))
            ending = {"cancelled": "exit 1", "killed": "kill -9 $$"}.get(upload.fate, "exit 0")
            program = f"exec <{shlex.quote(str(path))}; "
            program += f"stdbuf -o0 head -c {len(upload.data)}; read line; {ending}"
            url = f"kh://{self.bucket}/{name}"
            async with self.command("cp", "--exec", program, url, "--live", "--json") as process:

                async def send(rest: memoryview) -> None:
                    while (rest := rest[pipe.write(rest) or 0 :]) and process.returncode is None:
                        await asyncio.sleep(0.001)

                async for piece in upload.pieces():
                    await send(memoryview(piece))
                if not upload.is_abandoned:
                    upload.mark()
                await send(memoryview(b"\n"))
                return json.loads(await self.output_of(process))["version"]

    async def follow_by_command(self, name: str, follower: Follower) -> None:
        options = ["--follow", f"--wait={WAIT_S}s", f"--range={follower.offset}-"]
        async with self.command("cat", f"kh://{self.bucket}/{name}", *options) as process:
            while piece := await process.stdout.read(1 << 20):
                await follower.take(piece)
            await self.output_of(process)

    @contextlib.asynccontextmanager
    async def request(self, method: str, name: str, header: str, vias: list[str]) -> Any:
        vias.append(random.choice(list(self.scene["fronts"])))
        host = self.scene["fronts"][vias[-1]]
        reader, writer = await asyncio.open_connection(*host.split(":"))
        head = f"{method} {self.paths[method]}{name} HTTP/1.1\r\nhost: {host}\r\n{header}\r\n"
        writer.write(head.encode())
        try:
            yield reader, writer
        except (ConnectionError, EOFError) as error:
            raise Error("Lost", repr(error)[:80]) from None
        finally:
            writer.close()

    @staticmethod
    async def headers_of(reader: asyncio.StreamReader) -> dict[str, str]:
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
        if (status := first.split()[1]) not in ("200", "206"):
            code = {"404": "NotFound", "416": "BadRange"}.get(status, status)
            raise Error(code, definite=status.startswith("4"))
        return dict(it.split(": ", 1) for it in lines)

    async def write_by_http(self, name: str, upload: Upload) -> None:
        chunked = "transfer-encoding: chunked\r\n"
        async with self.request("PUT", name, chunked, upload.vias) as (reader, writer):
            async for piece in upload.pieces():
                writer.write(b"%x\r\n%b\r\n" % (len(piece), piece))
                await writer.drain()
            if upload.is_abandoned:
                raise Error("Abandoned")
            upload.mark()
            writer.write(b"0\r\n\r\n")
            await self.headers_of(reader)

    async def follow_by_http(self, name: str, follower: Follower) -> None:
        wanted = f"range: bytes={follower.offset}-\r\n" * bool(follower.offset)
        async with self.request("GET", name, wanted, follower.vias) as (reader, _):
            if length := (await self.headers_of(reader)).get("content-length"):
                return await follower.take(await reader.readexactly(int(length)))
            while size := int(await reader.readuntil(b"\r\n"), 16):
                await follower.take((await reader.readexactly(size + 2))[:-2])

    async def write_by_python(self, name: str, upload: Upload) -> Any:
        options = {"live": True, "if_absent": upload.fate == "if-absent"}
        with self.python.errors():
            async with self.python.client.writer(self.bucket, name, **options) as writer:
                async for piece in upload.pieces():
                    await writer.write(piece)
                if upload.is_abandoned:
                    raise JobFailed
                upload.mark()
        return writer.written.version

    async def follow_by_python(self, name: str, follower: Follower) -> Any:
        opening = self.python.client.follow(self.bucket, name, start=follower.offset, wait=WAIT_S)
        with self.python.errors():
            async with opening as pieces:
                async for piece in pieces:
                    await follower.take(piece)
                return pieces.info.version

    async def ask_go(self, request: dict[str, Any], into: bytearray) -> Any:
        puppet, authority = await self.go.idle.get()
        reply = await asyncio.shield(self.go.exchange(puppet, authority, request))
        into += base64.b64decode(reply["body"] or "")
        if reply["status"] != "ok":
            unknown = "the outcome is unknown: " * (reply["status"] == "unknown")
            raise error_of(unknown + reply["reason"])
        return reply["version"]

    async def write_by_go(self, name: str, upload: Upload) -> Any:
        """The puppet is given all the bytes, and writes them bit by bit."""
        request = {"Op": "broken" if upload.is_abandoned else "stream", "Name": name, "Live": True}
        if not upload.is_abandoned:
            upload.mark()
        request["Body"] = base64.b64encode(upload.data).decode()
        return await self.ask_go(request, bytearray())

    async def follow_by_go(self, name: str, follower: Follower) -> Any:
        request = {"Op": "follow", "Name": name, "Offset": follower.offset, "Wait": WAIT_S * 10**9}
        return await self.ask_go(request, follower.data)
