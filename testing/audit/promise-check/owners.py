"""A client that has a bucket to itself. `ledgers.py` judges it.

It sends each write, through any gateway, until it has its result. So every answer has just one right
value. It has no model, and picks its numbers from what it has been told.
"""

import asyncio
import collections
import contextlib
import random
import time
from collections.abc import Awaitable, Callable
from typing import Any

from clients import CONDITIONS
from content import body
from errands import Dropped
from versions import RESULTS, described, list_versions, read, settle
from wire import Error, decode, fields, new_key

Line = dict[str, Any]
Work = Callable[[Any], Awaitable[Any]]
NAMES, STEPS, DAY_MS = ["a", "a/", "a/b", "a/c", "d/e/f", "é"], 300, 86_400_000
SIZES = {0: 2, 2000: 40, 16_384: 3, 40_000: 8, 300_000: 1}
ANSWERS = RESULTS | {"Invalid", "BucketNotFound", "BucketNotEmpty", "BucketExists", "KeyReused"}
MIX: dict[str, float] = {"put": 18, "delete": 7, "remove": 14, "set": 5, "undo": 5, "tag": 5}
MIX |= {"copy": 6, "replay": 6, "configure": 1, "remake": 0.5}
MIX |= {"get": 25, "versions": 3, "list": 2, "probe": 4, "feed": 2}


def rows_of(page: bytes) -> list[Any]:
    return [decode(it) for number, it in fields(page) if number == 1]


class Owner:
    def __init__(self, load: Any) -> None:
        self.load, self.bucket = load, f"own-{load.scene['bucket']}-{next(load.ids)}"
        self.may_lock = random.random() < 0.3
        self.numbers: dict[str, list[int]] = collections.defaultdict(lambda: [1])
        self.absent_since: dict[str, int] = {}
        self.sent: list[tuple[Work, Any]] = []
        self.cursor: bytes | None = None

    def record(self, op: str, code: str, got: Any, **asked: Any) -> None:
        line = {"op": op, "code": code, "got": got, **asked}
        self.load.record(t="owner", bucket=self.bucket, end=time.monotonic(), **line)

    async def ask(self, op: str, work: Work, **asked: Any) -> tuple[str, Any]:
        code, got = await settle(self.load, work)
        if code not in ANSWERS:
            raise Dropped
        self.record(op, code, got, **asked)
        return code, got

    def some_number(self, name: str) -> int:
        return random.choice([self.numbers[name][-1], random.choice(self.numbers[name][-5:])])

    def some_condition(self, name: str) -> Any:
        numbers = dict.fromkeys(["version", "not_version"], self.some_number(name))
        numbers |= {"absent": 1, "present": 1}
        if name in self.absent_since:
            numbers["absent_since"] = self.absent_since[name]
        return random.choice([None] * 8 + list(numbers.items()))

    async def write(self, op: str, name: str, more: dict[int, Any], **asked: Any) -> None:
        request = {1: self.bucket, 2: name, 3: new_key(dated=random.random() < 0.3)} | more
        if condition := asked.get("cond"):
            request[4] = {CONDITIONS[condition[0]]: condition[1]}

        async def work(link: Any) -> Line:
            if op == "put":
                return described(await link.put(request, body(asked["content"], asked["size"])))
            it = decode(answer := await link.call(op, request))
            if op == "delete":
                return {"removed": it.get(1), "version": described(it.get(2, b""))["id"]}
            if op == "remove_version":
                return {"found": bool(it.get(1)), "marker": bool(it.get(2))}
            return described(answer)

        code, got = await self.ask(op, work, name=name, **asked)
        self.sent.append((work, [code, got]))
        if got and got.get("version"):
            self.numbers[name].append(got["version"])

    async def do_put(self, name: str) -> None:
        content, size = next(self.load.ids), random.choices(list(SIZES), list(SIZES.values()))[0]
        asked = {"content": content, "size": size, "cond": self.some_condition(name)}
        await self.write("put", name, {5: {2: {1: str(content), 2: "x"}}}, **asked)

    async def do_delete(self, name: str) -> None:
        marks = random.random() < 0.3
        await self.write("delete", name, {5: marks}, marks=marks, cond=self.some_condition(name))

    async def do_remove(self, name: str, number: int | None = None) -> None:
        number = number or self.some_number(name)
        await self.write("remove_version", name, {4: number}, number=number)

    async def edit(self, name: str, **asked: Any) -> None:
        mark = asked.get("mark") and {2: {1: asked["mark"], 2: "x"}}
        parts = {1: "number", 2: "if_latest", 3: "clears", 8: "in_place"}
        edit = {number: asked.get(it) for number, it in parts.items()} | {6: mark}
        await self.write("set", name, {5: edit}, **asked)

    async def do_set(self, name: str) -> None:
        mark, clears = str(next(self.load.ids)), random.random() < 0.1
        await self.edit(name, mark=mark, clears=clears, cond=self.some_condition(name))

    async def do_undo(self, name: str) -> None:
        if_latest = random.choice([None, self.numbers[name][-1]])
        await self.edit(name, number=self.some_number(name), if_latest=if_latest)

    async def do_tag(self, name: str) -> None:
        number, cond = random.choice([None, self.some_number(name)]), self.some_condition(name)
        await self.edit(name, mark="s3:tagging", in_place=True, number=number, cond=cond)

    async def do_copy(self, name: str) -> None:
        source = random.choice(NAMES)
        number, cond = random.choice([None, self.some_number(source)]), self.some_condition(name)
        more = {6: self.bucket, 7: source, 12: number}
        await self.write("copy", name, more, source=source, number=number, cond=cond)

    async def do_replay(self, _: str) -> None:
        for work, first in random.sample(self.sent, min(1, len(self.sent))):
            await self.ask("replay", work, first=first)

    async def do_get(self, name: str, number: int | None = None) -> None:
        number = number or random.choice([None, None, self.some_number(name)])
        request = {1: self.bucket, 2: name, 7: number}
        await self.ask("get", lambda link: read(link, request), name=name, number=number)

    async def do_versions(self, _: str = "") -> list[Line]:
        if (entries := await list_versions(self.load, self.bucket)) is None:
            raise Dropped
        self.record("versions", "OK", entries)
        for it in random.sample(entries, min(4, len(entries))):
            self.numbers[it["name"]].append(it["id"])
        return entries

    async def do_list(self, _: str) -> None:
        delimiter = random.choice(["", "/"])

        async def work(link: Any) -> list[Any]:
            rows, request = [], {1: self.bucket, 3: delimiter, 5: random.choice([0, 1, 2])}
            while True:
                rows += rows_of(page := await link.page("list", request))
                if not (cursor := decode(page).get(2)):
                    return [[it[1].decode(), described(it.get(2, b""))["version"]] for it in rows]
                request[6] = cursor

        await self.ask("list", work, delimiter=delimiter)

    async def do_probe(self, name: str) -> None:
        async def work(link: Any) -> Line:
            it = decode(await link.call("probe", {1: self.bucket, 2: name}))
            return {"version": described(it.get(1, b""))["version"], "since": it.get(2, 0)}

        _, got = await self.ask("probe", work, name=name)
        if got and not got["version"]:
            self.absent_since[name] = got["since"]

    async def do_feed(self, _: str = "") -> None:
        async def work(link: Any) -> list[Any]:
            changes, cursor = [], self.cursor
            while True:
                page = await link.page("watch", {1: self.bucket, 3: cursor, 4: not cursor or None})
                changes += [[it[1].decode(), bool(it.get(2)), it.get(3)] for it in rows_of(page)]
                cursor = decode(page)[2]
                if not decode(page).get(3):
                    self.cursor = cursor
                    return changes

        await self.ask("feed", work)

    async def do_configure(self, _: str = "") -> None:
        how = random.choice(["kept", "kept", "suspended"] + ["locked"] * self.may_lock)
        setting = {1: DAY_MS, 2: how == "locked", 3: how == "suspended"}

        sent: list[int] = []

        async def work(link: Any) -> None:
            sent.append(decode(await link.page("configure", {1: self.bucket})).get(1, 0))
            try:
                await link.page("configure", {1: self.bucket, 2: sent[-1], 6: setting})
            except Error as error:
                if error.code == "ConditionFailed" and len(sent) > 1:
                    # An earlier attempt, or the end of its change, may have raised the revision.
                    now = decode(await link.page("configure", {1: self.bucket})).get(1, 0)
                    if now > sent[-1]:
                        raise Error("Overtaken") from error
                raise

        await self.ask("configure", work, how=how)

    async def change_bucket(self, op: str) -> bool:
        request = {1: self.bucket, 2: new_key(), 3: op == "create_bucket" or None}

        async def work(link: Any) -> None:
            await link.call(op, request)

        return (await self.ask(op, work))[0] == "OK"

    async def do_remake(self, _: str) -> None:
        for it in await self.do_versions() if random.random() < 0.5 else []:
            await self.do_remove(it["name"], it["id"])
        if await self.change_bucket("delete_bucket"):
            await self.change_bucket("create_bucket")

    async def run(self) -> None:
        await self.change_bucket("create_bucket")
        if random.random() < 0.8:
            await self.do_configure()
        for op in random.choices(list(MIX), list(MIX.values()), k=STEPS):
            if self.load.is_running:
                await getattr(self, f"do_{op}")(random.choice(NAMES))
                await asyncio.sleep(random.uniform(0, 0.15))
        for it in await self.do_versions():
            await self.do_get(it["name"], it["id"])
        await self.do_feed()


async def own_a_bucket(load: Any) -> None:
    with contextlib.suppress(Dropped):
        await Owner(load).run()
