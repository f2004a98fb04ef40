"""The load on buckets that keep versions. `lives.py` judges it.

Three writers fight over a new name, and send each write until it has its result. The name's
versions are then listed and read: at once, after the collector has passed, and at each read-back.
"""

import asyncio
import functools
import hashlib
import random
import time
from typing import Any

from content import body
from farm import GRACE_S
from wire import decode, fields, new_key

Line = dict[str, Any]
# For how many seconds each bucket keeps a version, and whether it is locked.
BUCKETS = {"kept": (86_400, False), "locked": (86_400, True), "brief": (2 * GRACE_S, True)}
RESULTS = {"OK", "NotFound", "VersionGone", "ConditionFailed", "Forbidden"}
SIZES = {2000: 30, 40_000: 10, 300_000: 5, 1_700_000: 1}
NAMES: list["Name"] = []


async def settle(load: Any, work: Any) -> Any:
    """Also outlasts a full cluster, whose refusal is no result."""
    for _ in range(60):
        code, answer = await load.insist(work)
        if code not in ("StorageFull", "Superseded"):
            break
        await asyncio.sleep(0.5)
    return code, answer


def described(info: bytes) -> Line:
    it = decode(info)
    pairs = (decode(pair) for number, pair in fields(it.get(5, b"")) if number == 2)
    return {
        "id": it.get(7) or it.get(1),
        "version": it.get(1),
        "size": it.get(2, 0),
        "marks": sorted(pair[1].decode() for pair in pairs),
    }


async def read(link: Any, request: dict[int, Any]) -> Line:
    async with link.open("get", request, 16) as stream:
        await stream.until(lambda: stream.head is not None)
        data = b"".join([block async for block in stream.body(stream.head.get(5, 0))])
    return described(stream.head[1]) | {"sha": hashlib.sha1(data).hexdigest()[:16]}


async def list_versions(load: Any, bucket: str, name: str = "") -> list[Line] | None:
    entries, request = [], {1: bucket, 2: name, 5: random.choice([0, 3]) * bool(name)}
    while True:
        code, page = await settle(
            load, lambda link: link.page("list_versions", {1: request, 2: bool(name)})
        )
        if code != "OK":
            return None
        for it in (decode(entry) for number, entry in fields(page) if number == 1):
            place = {"name": it[1].decode(), "marker": 3 in it, "latest": 4 not in it}
            entries.append(described(it[2]) | place)
        if not (cursor := decode(page).get(2)):
            return entries
        request[6] = cursor


class Name:
    def __init__(self, load: Any) -> None:
        self.load, self.kind = load, random.choice(["kept", *BUCKETS])
        self.bucket, self.name = f"{load.scene['bucket']}-{self.kind}", str(next(load.ids))
        self.place = {1: self.bucket, 2: self.name}

    def record(self, **line: Any) -> None:
        self.load.record(t="life", name=self.name, kind=self.kind, end=time.monotonic(), **line)

    async def write(self, op: str, source: int | None = None, latest: int | None = None) -> None:
        """A put or a set leaves a mark of its own in the metadata."""
        number, start, size = next(self.load.ids), time.monotonic(), None
        request, mark = self.place | {3: new_key()}, {2: {1: str(number), 2: "x"}}
        if op == "put":
            size = random.choices(list(SIZES), list(SIZES.values()))[0]

        def send(link: Any) -> Any:
            if op == "put":
                return link.put(request | {5: mark}, body(number, size))
            if op == "delete":
                return link.call("delete", request)
            if op == "remove":
                return link.call("remove_version", request | {4: source})
            edit = {1: source, 2: latest} if op == "undo" else {6: mark}
            return link.call("set", request | {5: edit})

        code, answer = await settle(self.load, send)
        made = None
        if code == "OK" and op != "remove":
            made = described(decode(answer).get(2, b"") if op == "delete" else answer)["id"]
        asked = {"number": number, "size": size, "source": source, "latest": latest}
        self.record(op=op, start=start, code=code or "Unknown", made=made, **asked)

    async def fight(self) -> None:
        for op in random.choices(["put", "put", "set", "set", "undo", "delete", "remove"], k=5):
            if op not in ("undo", "remove"):
                await self.write(op)
            elif (entries := await list_versions(self.load, self.bucket, self.name)) and (
                old := [it["id"] for it in entries[1:] if not it["marker"]]
            ):
                await self.write(op, random.choice(old), entries[0]["version"])
            await asyncio.sleep(random.choice([0, 0, 0, 0.5]))

    async def look(self, is_final: bool = True) -> bool:
        start = time.monotonic()
        entries = await list_versions(self.load, self.bucket, self.name)
        for it in entries or []:
            if not it["marker"]:
                get = functools.partial(read, request=self.place | {7: it["id"]})
                it["code"], it["got"] = await settle(self.load, get)
                if not it["code"]:
                    break
        is_whole = entries is not None and all(it.get("code", "OK") for it in entries)
        code = "OK" if is_whole else "Unknown"
        self.record(op="look", start=start, code=code, entries=entries, is_final=is_final)
        return is_whole

    async def look_later(self) -> None:
        for _ in range(random.randrange(GRACE_S, 3 * GRACE_S)):
            await asyncio.sleep(self.load.is_running)
        await self.look(is_final=False)


async def prepare(load: Any) -> None:
    link = await load.native.link({})
    for kind, (keep_s, is_locked) in BUCKETS.items():
        bucket = {1: f"{load.scene['bucket']}-{kind}"}
        await link.call("create_bucket", bucket | {2: new_key()})
        revision = decode(await link.page("configure", bucket)).get(1, 0)
        await link.page("configure", bucket | {2: revision, 6: {1: keep_s * 1000, 2: is_locked}})


async def fight_over_a_name(load: Any) -> None:
    NAMES.append(name := Name(load))
    await name.write("put")
    await asyncio.gather(*(name.fight() for _ in range(3)))
    # Only now may the latest go, so that until now each version follows the next lower one.
    if random.random() < 0.5 and (entries := await list_versions(load, name.bucket, name.name)):
        await name.write("remove", entries[0]["id"])
    await name.look(is_final=False)
    load.spawn(name.look_later())


async def recount(load: Any, bucket: str) -> None:
    """The bucket is quiet if it lists the same before and after."""
    for _ in range(5):
        entries = await list_versions(load, bucket)
        _, page = await settle(load, lambda link: link.page("list_usage", {1: bucket[:-1]}))
        if entries is not None and entries == await list_versions(load, bucket):
            rows = (decode(row) for number, row in fields(page or b"") if number == 1)
            usage = decode({it[1].decode(): it.get(2, b"") for it in rows}.get(bucket, b""))
            told, counted = [usage.get(it, 0) for it in (1, 2, 3, 4)], []
            for latest in (True, False):
                sizes = [
                    it["size"] for it in entries if it["latest"] == latest and not it["marker"]
                ]
                counted += [len(sizes), sum(sizes)]
            load.claim([159], told == counted, f"{bucket}'s usage is {told}, and it has {counted}")
            return


async def read_back(load: Any) -> None:
    await load.each(NAMES, Name.look)
    for bucket in {"settings", load.scene["bucket"], *(it.bucket for it in NAMES)}:
        await recount(load, bucket)
