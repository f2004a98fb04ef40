"""A load that can be judged across a recovery, which gives every object a new version.

Each name has one writer, so a read must give its last saved state, or that of a write whose outcome is unknown.
"""

import asyncio
import collections
import itertools
import random
import threading
import time
from dataclasses import dataclass, field
from typing import Any, Self

from clients import Native
from content import body
from farm import shell, until
from wire import Error, info, new_key

BUCKET, WRITERS = "registers", 24
SIZES = [8, 8, 8, 3000, 40_000, 300_000, 1_200_000]
ABSENT = None
State = tuple[int, int] | None  # The content's number, and its size.


@dataclass
class Register:
    name: str
    state: State = ABSENT
    in_doubt: list[State] = field(default_factory=list)
    version: int = 0
    saved: list[tuple[dict[int, Any], State]] = field(default_factory=list)


class Registers:
    def __init__(self, nemesis: Any) -> None:
        self.nemesis, self.numbers, self.is_done = nemesis, itertools.count(1), False
        self.all: list[Register] = []
        self.saves: list[tuple[float, str]] = []
        self.answers: list[tuple[float, str]] = []
        self.thread = threading.Thread(target=lambda: asyncio.run(self.run()))

    def __enter__(self) -> Self:
        shell(*self.nemesis.farm.command("mb", f"kh://{BUCKET}"))
        self.thread.start()
        self.claim_service(90, "at the start")
        return self

    def __exit__(self, error: object, *_: object) -> None:
        self.is_done = True
        self.thread.join()
        if not error:
            asyncio.run(self.read_back())

    def claim_service(self, promise: int, when: str) -> None:
        wanted = len(self.saves) + 200
        is_serving = until(lambda: len(self.saves) >= wanted, 45)
        self.nemesis.claim([promise], is_serving, f"nothing is saved {when}")

    async def attempt(self, native: Any, op: str, request: Any, state: State) -> tuple[str, Any]:
        call: dict[str, Any] = {"op": op, "name": request[2], "start": time.monotonic()}
        result = None
        try:
            async with asyncio.timeout(2):
                link = await native.link(call)
                if op == "get":
                    result = await link.get(request)
                elif state:
                    result = info(await link.put(request, body(*state)))["version"]
                else:
                    await link.call("delete", request)
            code = "OK"
        except (Error, TimeoutError) as error:
            code, result = getattr(error, "code", "Timeout"), error
        self.nemesis.record(t="call", **call, state=state, code=code, end=time.monotonic())
        if code in ("OK", "NotFound"):
            self.answers.append((call["start"], call["via"]))
            self.saves += [self.answers[-1]] * (op == "write")
        return code, result

    async def write(self, native: Any, it: Register) -> None:
        state = random.choice([(next(self.numbers), random.choice(SIZES))] * 4 + [ABSENT])
        request, is_unknown = (
            {1: BUCKET, 2: it.name, 3: new_key(dated=random.random() < 0.5)},
            False,
        )
        for _ in range(3):
            code, result = await self.attempt(native, "write", request, state)
            if code == "OK":
                if state:
                    self.nemesis.claim([50], result > it.version, f"{it.name}'s version has fallen")
                it.state, it.version = state, result or it.version
                it.saved.append((request, state))
                return
            is_unknown |= not getattr(result, "definite", False)
        it.in_doubt += [state] * is_unknown

    async def read(self, native: Any, it: Register) -> bool:
        code, data = await self.attempt(native, "get", {1: BUCKET, 2: it.name}, None)
        if code not in ("OK", "NotFound", "BucketNotFound", "BadBlock"):
            return False
        found = {"OK": data, "NotFound": None}.get(code, code)
        fits = [at for at in [it.state, *it.in_doubt] if (at and body(*at)) == found]
        what = f"a get of {it.name} gave {code}, where {it.state} or one of {it.in_doubt} is due"
        if self.nemesis.claim([1, 3, 5, 49], fits, what) and fits[0] != it.state:
            it.in_doubt.remove(fits[0])
            it.state = fits[0]
        return True

    async def work(self, native: Any) -> None:
        own: list[Register] = []
        while not self.is_done:
            if len(own) < 3 or random.random() < 0.15:
                own.append(Register(f"{next(self.numbers)}/a"))
                self.all.append(own[-1])
            it = random.choice(random.choice([own[-3:], own]))
            if it.saved and random.random() < 0.2:
                await self.attempt(native, "write", *random.choice(it.saved))
            else:
                await self.write(native, it)
            await self.read(native, it)
            await asyncio.sleep(random.uniform(0, 0.3))

    async def run(self) -> None:
        native = Native(self.nemesis.scene)
        await asyncio.gather(*(self.work(native) for _ in range(WRITERS)))

    async def read_back(self) -> None:
        native, left = Native(self.nemesis.scene), collections.deque(self.all)
        deadline, unread = time.monotonic() + 40, []

        async def work() -> None:
            while left:
                it = left.pop()
                while not await self.read(native, it):
                    if time.monotonic() > deadline:
                        unread.append(it.name)
                        break
                    await asyncio.sleep(0.5)

        await asyncio.gather(*(work() for _ in range(WRITERS)))
        what = f"{len(unread)} of {len(self.all)} names cannot be read: {unread[:3]}"
        self.nemesis.claim([1, 84], not unread, what)
