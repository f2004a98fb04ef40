"""Two mirrors of one bucket, which are killed and paused, and their judge.

Both buckets are in the one cluster, so each fault strikes both sites. Each object's bytes follow from its size.
"""

import asyncio
import collections
import contextlib
import itertools
import random
import signal
import subprocess
import time
from typing import Any

from clients import Command
from content import body
from wire import Error, decode, fields, new_key

Line = dict[str, Any]
NAMES, SIZES = ["a", "a/b", "b \x01+%", "é", *"cdefgh"], itertools.count(1)
CAUGHT_UP_WITHIN_S = 40
RUNNING: dict[int, "subprocess.Popen[bytes]"] = {}


def buckets(load: Any) -> list[str]:
    return [f"{load.scene['bucket']}-{it}" for it in ("east", "west")]


def arguments(load: Any) -> list[str]:
    urls = [f"kh://{it}" for it in buckets(load)]
    return ["mirror", *urls, "--delete", "--connections=2", f"--dest-config={load.scene['config']}"]


def start(load: Any, number: int) -> None:
    command = ["setpriv", "--pdeathsig=KILL", load.scene["program"], *arguments(load)]
    with open(load.scene["history"].with_name(f"mirror-{number}.log"), "ab") as log:
        command.append(f"--config={load.scene['config']}")
        RUNNING[number] = subprocess.Popen(command, stdout=log, stderr=log)


def kill(load: Any, number: int) -> None:
    code = (mirror := RUNNING.pop(number)).poll()
    load.claim([189], code is None, f"a mirror ended by itself, with {code}")
    mirror.kill()
    mirror.wait()


async def prepare(load: Any) -> None:
    for bucket in buckets(load):
        await Command(load.scene).run({}, "mb", f"kh://{bucket}", "--feed")
    await change(load, "never-deleted", "put")
    for number in range(2):
        start(load, number)


async def disturb(load: Any) -> None:
    number = random.randrange(2)
    if random.random() < 0.6:
        RUNNING[number].send_signal(signal.SIGSTOP)
        await asyncio.sleep(random.choice([0.5, 2, 8]))
        RUNNING[number].send_signal(signal.SIGCONT)
    else:
        kill(load, number)
        start(load, number)


async def change(load: Any, name: str, op: str) -> None:
    size = next(SIZES) + random.choices([0, 100_000, 1_500_000], [30, 5, 1])[0]
    request, mark = {1: buckets(load)[0], 2: name, 3: new_key()}, {2: {1: op, 2: str(size)}}
    if op == "put":
        await load.insist(lambda link: link.put(request | {5: mark}, body(size, size)))
    else:
        request[5] = {6: mark} if op == "set" else None
        await load.insist(lambda link: link.call(op, request))


async def look(load: Any, bucket: str, name: str) -> Any:
    async def get(link: Any) -> Line:
        async with link.open("get", {1: bucket, 2: name}, 16) as stream:
            await stream.until(lambda: stream.head is not None)
            data = b"".join([block async for block in stream.body(stream.head.get(5, 0))])
        metadata = fields(decode(stream.head[1]).get(5, b""))
        pairs = (decode(pair) for number, pair in metadata if number == 2)
        marks = {it[1].decode(): it[2].decode() for it in pairs}
        return {"size": len(data), "is_whole": data == body(len(data), len(data)), "marks": marks}

    code, found = await load.insist(get)
    return found or code


async def write(load: Any) -> None:
    for name in random.choices(NAMES, k=3):
        for op in random.choices(["put", "delete", "set"], [3, 2, 1], k=random.randint(1, 4)):
            await change(load, name, op)
            await asyncio.sleep(random.choice([0, 0.01, 0.1]))
        if isinstance(copy := await look(load, buckets(load)[1], name), dict):
            load.record(t="mirror", op="copy", name=name, end=time.monotonic(), **copy)


async def compare(load: Any, how: str, within: float) -> None:
    deadline = time.monotonic() + within
    while True:
        east, west = [[await look(load, bucket, it) for it in NAMES] for bucket in buckets(load)]
        if east == west or time.monotonic() > deadline:
            load.record(t="mirror", op=how, east=east, west=west, end=time.monotonic())
            return
        await asyncio.sleep(1)


async def changes_of(load: Any, bucket: str) -> list[Any]:
    changes, request = [], {1: bucket, 4: 1}
    while True:
        code, page = await load.insist(lambda link, it=request: link.page("watch", it))
        if code != "OK":
            raise Error(code)
        for it in (decode(it) for number, it in fields(page) if number == 1):
            changes.append([it[1].decode(), None if it.get(2) else it[4]])
        if not decode(page).get(3):
            return changes
        request = {1: bucket, 3: decode(page)[2]}


async def read_back(load: Any) -> None:
    if RUNNING:
        await compare(load, "running", CAUGHT_UP_WITHIN_S)
    for number in list(RUNNING):
        kill(load, number)
    for name in NAMES:
        await change(load, name, random.choice(["put", "delete", "set"]))
    with contextlib.suppress(Error):
        await Command(load.scene).run({}, *arguments(load), "--once")
    await compare(load, "once", 0)
    with contextlib.suppress(Error):
        east, west = [await changes_of(load, it) for it in buckets(load)]
        load.record(t="mirror", op="feeds", east=east, west=west, end=time.monotonic())


def judge_mirror(line: Line, check: Any) -> None:
    if line["op"] == "copy":
        is_true = line["is_whole"] and line["marks"].get("put") == str(line["size"])
        check([187], is_true, "a mirror's copy has wrong bytes or metadata", line)
    elif line["op"] == "feeds":
        # The states of each name at the destination must be some of the source's, in their order.
        states = collections.defaultdict(list)
        for name, size in line["east"]:
            states[name].append(size)
        for name, size in line["west"]:
            is_ahead = size in states[name]
            check([187, 188], is_ahead, f"a mirror's name went back: {name!r} to {size}", line)
            del states[name][: states[name].index(size) if is_ahead else 0]
    else:
        unequal = [it for it in zip(NAMES, line["east"], line["west"]) if it[1] != it[2]]
        promise = 190 if line["op"] == "once" else 189
        check([promise], not unequal, f"a mirror ({line['op']}) left a difference: {unequal}", line)
