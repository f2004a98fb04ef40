"""The load of live uploads and their followers, by every interface. `follows.py` judges it.

Each broadcast has a new name, one to three uploads of it, some followers, and gets that peek at it.
"""

import asyncio
import contextlib
import hashlib
import random
import time
from typing import Any

from content import body
from live_clients import Follower, Interfaces, Upload
from wire import BLOCK, Error, info, new_key

now = time.monotonic
MIB = 1 << 20
WRITERS = {"native": 4, "command": 2, "exec": 1, "http": 2, "python": 2, "go": 1}
FOLLOWERS = {"native": 5, "command": 1, "http": 2, "python": 2, "go": 0.5}
FATES = {"saved": 10, "cancelled": 2, "killed": 0.5, "if-absent": 1}
SIZES = {0: 0.3, 900: 2, BLOCK: 1, 50_000: 4, 400_000: 3, 3 * MIB: 1, 20 * MIB: 0.15}
FLUSHED_WITHIN_S, FOLLOWED_WITHIN_S = 12, 90


def weighted(weights: dict[Any, Any]) -> Any:
    return random.choices(list(weights), list(weights.values()))[0]


class Broadcast:
    def __init__(self, load: Any, interfaces: Interfaces) -> None:
        self.load, self.interfaces, self.name = load, interfaces, str(next(load.ids))
        self.place = {1: interfaces.bucket, 2: self.name}
        self.followers: list[Follower] = []
        self.is_over = asyncio.Event()

    def record(self, op: str, **line: Any) -> None:
        self.load.record(t="live", op=op, name=self.name, end=now(), **line)

    async def await_flush(self, upload: Upload) -> None:
        """The writer sends nothing more until each follower that reads has had everything."""

        def behind() -> list[Follower]:
            return [
                it
                for it in waited_for
                if not it.has_ended and it.offset + len(it.data) < upload.produced
            ]

        waited_for = [it for it in self.followers if not it.stalls_until and it.by != "go"]
        start = now()
        while behind() and now() < start + FLUSHED_WITHIN_S:
            await asyncio.sleep(0.02)
        self.record(
            "flush",
            start=start,
            by=upload.by,
            at=upload.produced,
            waited_for=len(waited_for),
            behind=[[it.by, it.offset + len(it.data)] for it in behind()],
            fronts=[via for it in behind() if it.by == "http" for via in it.vias],
            is_beside_a_stall=any(it.stalls_until for it in self.followers),
        )

    async def produce(self, upload: Upload, is_alone: bool) -> None:
        size = len(upload.data)
        cuts = [random.randint(0, size) for _ in range(random.choice([2, 6, 20]))]
        cuts += [it // BLOCK * BLOCK for it in cuts[:2]]
        for cut in sorted({*cuts, size} - {0}):
            upload.produced = cut
            if is_alone and upload.by != "go" and random.random() < 0.3:
                await self.await_flush(upload)
            await asyncio.sleep(random.choice([0, 0.03, 0.1, 0.5]))
        upload.is_complete = True

    async def upload(self, upload: Upload, is_alone: bool) -> None:
        await asyncio.sleep(random.choice([0, 0.1, 0.5]))
        start, code, why, version, is_dead = now(), "OK", None, None, False
        producing = self.load.spawn(self.produce(upload, is_alone))
        try:
            async with asyncio.timeout(FOLLOWED_WITHIN_S):
                version = await self.interfaces.write(self.name, upload)
        except (Error, OSError, EOFError) as error:
            code, why = getattr(error, "code", "Lost"), str(error)
            is_dead = getattr(error, "definite", False) or not upload.marked
        producing.cancel()
        told = {it: getattr(upload, it) for it in ("by", "content", "fate", "marked", "vias")}
        told |= {"size": len(upload.data), "shares_key": upload.shares_key, "is_dead": is_dead}
        self.record("upload", start=start, code=code, why=why, version=version, **told)

    async def follow(self, offset: int, delay: float) -> None:
        await asyncio.sleep(delay)
        stalls_until = self.is_over if random.random() < 0.2 else None
        follower = Follower(self.interfaces.if_free(weighted(FOLLOWERS)), offset, stalls_until)
        self.followers.append(follower)
        start, code, why, version = now(), "OK", None, None
        try:
            async with asyncio.timeout(FOLLOWED_WITHIN_S):
                version = await self.interfaces.follow(self.name, follower)
        except (Error, OSError, EOFError) as error:
            lost = "Timeout" if isinstance(error, TimeoutError) else "Lost"
            code, why = getattr(error, "code", lost), str(error)
        follower.has_ended = True
        got = {"bytes": len(follower.data), "sha": hashlib.sha1(follower.data).hexdigest()[:16]}
        got |= {"by": follower.by, "offset": offset, "vias": follower.vias}
        self.record("follow", start=start, code=code, why=why, version=version, **got)
        if code == "OK":
            await self.peek()

    async def peek(self) -> None:
        start = now()
        code, head = await self.load.insist(lambda link: link.call("head", self.place))
        if code:
            self.record("head", start=start, code=code, **info(head or b""))

    async def peek_meanwhile(self) -> None:
        while not self.is_over.is_set():
            await self.peek()
            await asyncio.sleep(random.random())

    async def trespass(self) -> None:
        await asyncio.sleep(0.7)
        token = random.choice(["neighbour", "writer"])
        with contextlib.suppress(TimeoutError):
            try:
                async with asyncio.timeout(3):
                    link = await self.load.native.link({}, token=token)
                    async with link.open("follow", self.place, 16) as stream:
                        await stream.until(lambda: stream.head is not None)
                self.load.claim([175], False, f"the {token}'s token may follow")
            except Error as error:
                self.load.claim([175], error.code != "NotFound", f"the {token} got {error.code}")

    async def put_an_old_object(self) -> bool:
        content, start, request = next(self.load.ids), now(), self.place | {3: new_key()}
        code, answer = await self.load.insist(lambda link: link.put(request, body(content, 777)))
        if code == "OK":
            told = {"by": "plain", "content": content, "size": 777, "marked": start, "vias": []}
            self.record("upload", start=start, code=code, version=info(answer)["version"], **told)
        return bool(code == "OK")

    async def run(self) -> None:
        has_old = random.random() < 0.25
        if has_old and not await self.put_an_old_object():
            return
        size, uploads = weighted(SIZES), []
        for number in range(random.choice([1, 1, 1, 2, 3])):
            by, content = self.interfaces.if_free(weighted(WRITERS)), next(self.load.ids)
            uploads.append(Upload(by, weighted(FATES), content, body(content, size + number)))
        if len(uploads) > 1 and random.random() < 0.5:
            for upload in uploads:
                upload.by, upload.key, upload.shares_key = "native", uploads[0].key, True
        offsets = [0, 0, 0, 1, size, size // BLOCK * BLOCK, random.randint(0, size), size + 5]
        for _ in range(random.randint(2, 5)):
            self.load.spawn(self.follow(random.choice(offsets), random.choice([0, 0.6, 1, 2])))
        self.load.spawn(self.peek_meanwhile())
        self.load.spawn(self.trespass())
        await asyncio.gather(*(self.upload(it, len(uploads) + has_old == 1) for it in uploads))
        self.load.spawn(self.follow(0, 0))
        await asyncio.sleep(random.choice([0, 0, 1]))
        self.is_over.set()


async def broadcast(load: Any) -> None:
    await Broadcast(load, Interfaces.of(load)).run()
