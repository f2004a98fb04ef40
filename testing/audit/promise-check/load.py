"""The load. Each `Load` is a process that writes one line to the record for every attempt.

All processes fight over a few *hot* names, which change every 20 s, and each writes *cold* names of its own once.
No two puts of a name have the same size, so even a write that is told no version can be told from all others.
"""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import itertools
import json
import logging
import os
import random
import statistics
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import access
import buckets
import chores
import downloads
import errands
import live
import mirrors
import owners
import sdk_retries
import telling
import versions
from clients import S3, Command, Native
from libraries import Go, Python
from wire import BLOCK, Dates, Error, Fixed, decode, fields, new_key

now = time.monotonic
KIB, MIB = 1 << 10, 1 << 20
PROCESSES = ["native", "native", "s3", "command", "stalls", "python", "go", "live", "buckets"]
CLIENTS = {"s3": S3, "command": Command, "python": Python, "go": Go}
KEEPS_VERSIONS = 0  # Its waiting tasks would crowd out the calls of the command or of Go.
IS_LOGGED, HAS_MIRRORS = 7, 8
ERRANDS = {  # By the number of the process.
    1: [errands.copy_by_version, *[telling.tell_the_next] * 3],
    2: [
        errands.use_a_site,
        errands.use_a_site,
        sdk_retries.write_in_every_way,
        sdk_retries.share_a_counter,
        sdk_retries.outlast_a_retention,
    ],
    3: [
        errands.change_the_policy,
        chores.move_or_sync,
        chores.move_or_sync,
        chores.let_a_rule_come_due,
        chores.upload_a_file_that_is_edited,
    ],
    5: [chores.upload_a_file_that_is_edited],
    KEEPS_VERSIONS: [versions.fight_over_a_name] * 5,
    IS_LOGGED: [live.broadcast] * 8 + [access.ask_a_front] * 3 + [downloads.read_what_is_popular],
    HAS_MIRRORS: [
        mirrors.write,
        mirrors.write,
        mirrors.disturb,
        downloads.download_in_ranges,
        buckets.add_a_feed,
        buckets.reach_a_quota,
        buckets.undo_a_mistake,
        buckets.lock_through_s3,
        *[owners.own_a_bucket] * 4,
    ],
}
BURSTS_A_SECOND = {"native": 50, "s3": 15, "command": 4, "python": 12, "go": 6}
BURSTS_A_SECOND |= {"live": 8, "buckets": 1}
HOT = ["a", "a/b", "b \x01+%", "é" * 100, "c", "d"]
BOUNDARIES = [0, 1, 2000] + [
    it + off for it in (BLOCK, 256 * KIB, MIB, 3 * MIB // 2) for off in (-1, 0, 1)
]
COLD_BYTES = 60 * MIB  # Past this, a process's cold objects are small.
# Ways to write, with their weights. One in DOOMED must fail and never be seen, by the promise that is given.
PUTS = {
    "native": {
        "plain": 60,
        "parts": 5,
        "parts-and-abort": 2,
        "resumed": 1,
        "live": 6,
        "cancelled": 3,
        "hung-up": 0.05,
        "too-short": 1,
        "bad-block": 1,
        "bad-checksum": 1,
        "forbidden": 0.5,
    },
    "s3": {
        "plain": 30,
        "parts": 5,
        "parts-with-an-early-condition": 1,
        "copied": 4,
        "hung-up": 2,
        "bad-md5": 1,
        "bad-sha256": 1,
    },
    "command": {"pipe": 10, "file": 10, "live": 3, "too-short": 1},
    "python": {
        "plain": 20,
        "file": 10,
        "writer": 10,
        "live": 4,
        "raises": 1,
        "raises-in-a-stack": 1,
    },
    "go": {"plain": 20, "writer": 10, "live": 4, "raises": 1, "shrinks": 1},
}
DOOMED = {
    "cancelled": 44,
    "hung-up": 44,
    "too-short": 45,
    "bad-block": 45,
    "bad-checksum": 45,
    "forbidden": 123,
    "bad-md5": 109,
    "bad-sha256": 109,
    "other-bytes": 39,
    "raises": 119,
    "raises-in-a-stack": 119,
    "shrinks": 119,
}


def weighted(weights):
    return random.choices(list(weights), weights.values())[0]


@dataclasses.dataclass
class Write:
    id: int
    op: str
    name: str
    how: str = "plain"
    size: int = None
    content: int = None
    source: str = None
    cond: list = None
    key: dict = None
    label: str = ""
    attempts: int = 0
    result: dict = None
    in_doubt: bool = False
    is_lent: bool = False  # Its key has been used under the other identity.
    upload: object = None
    made: float = dataclasses.field(default_factory=now)
    preparing: asyncio.Lock = dataclasses.field(default_factory=asyncio.Lock)

    @property
    def doomed(self):
        return DOOMED.get(self.how)


class Load:
    def __init__(self, number, scene, orders):
        self.number, self.scene, self.orders, self.role = number, scene, orders, PROCESSES[number]
        self.by = self.role if self.role in CLIENTS else "native"
        self.native = Native(scene)
        self.client = self.native if self.by == "native" else CLIENTS[self.by](scene)
        self.ids, self.colds = itertools.count(number + 10, len(PROCESSES)), itertools.count()
        self.sizes, self.seen, self.etags = collections.defaultdict(set), {}, {}
        self.writes, self.tasks, self.cold_bytes, self.is_running = [], set(), 0, True
        self.file = os.open(scene["history"], os.O_WRONLY | os.O_APPEND)

    def record(self, **line):
        line = {key: it for key, it in line.items() if it is not None}
        os.write(self.file, json.dumps(line, ensure_ascii=False, separators=",:").encode() + b"\n")

    def claim(self, promises, holds, what, **more):
        self.record(t="claim", promises=promises, holds=bool(holds), what=what, end=now(), **more)

    def spawn(self, work):
        def ended(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.record(
                    t="rig-error", what="".join(traceback.format_exception(task.exception()))
                )

        self.tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(ended)
        return task

    # One attempt

    def limit(self):
        """Our own clients are impatient. The project's are given time for all their retries."""
        if self.is_running and random.random() < 0.06:
            return random.uniform(0.001, 0.05 if self.by == "command" else 0.01)
        return 3 if self.is_running and self.by == "native" else 45

    async def timed(self, call, work, limit=None):
        """Runs `work(call)`, and gives the error if there is one."""
        call |= {"by": self.by, "limit": limit or self.limit(), "start": now(), "code": "OK"}
        if self.by == "native" and not limit and random.random() < 0.2:
            call["time_left_ms"] = random.choice([1, 5, 50, 3000])
        try:
            async with asyncio.timeout(
                None if self.by == "s3" else call["limit"]
            ):  # A thread keeps its own time.
                call["result"] = await work(call)
        except (Error, TimeoutError) as error:
            error = error if isinstance(error, Error) else Error("Timeout")
            call |= {"code": error.code, "why": error.why or None}
            return error
        finally:
            call["end"] = now()

    async def attempt(self, write, limit=None, **options):
        write.attempts += 1
        call = {
            key: getattr(write, key)
            for key in ("id", "op", "name", "how", "size", "content", "source", "cond", "doomed")
        }
        call |= (
            {"keyed": bool(write.key), "via": options.pop("via")}
            if "via" in options
            else {"keyed": bool(write.key)}
        )
        error = await self.timed(
            call, lambda call: self.client.write(write, call, **options), limit
        )
        if (
            not error
            or error.code == "ConditionFailed"
            or (write.op, error.code) == ("copy", "NotFound")
        ):
            call["outcome"], write.result = "result", call.get("result") or {"code": call["code"]}
            if version := write.op != "delete" and write.result.get("version"):
                self.seen[write.name] = version
            if etag := write.result.get("etag"):
                self.etags[write.name] = ["content", write.content, etag]
        elif error.definite or not call.get("sent"):
            call["outcome"] = "failed"
        else:
            call["outcome"], write.in_doubt = "unknown", True
        self.record(t="write", **call)
        return call

    async def read(self, name, op="get", limit=None, options=None, **call):
        call |= {"op": op, "name": name}
        await self.timed(call, lambda call: self.client.read(call, **options or {}), limit)
        if "version" in call and not call.get("pinned"):
            self.seen[name] = call["version"]
        self.record(t="read", **call | {"result": None})
        return call

    async def list(self, prefix, limit=None):
        await self.timed(call := {"prefix": prefix}, self.client.list, limit)
        self.record(t="list", **call)
        return call

    # Operations

    def cold_name(self):
        number = next(self.colds)
        return f"cold/{self.number}/{number // 40}/{number}"

    def size_for(self, name, least):
        size = least + (self.number - least) % len(PROCESSES)
        while size in self.sizes[name]:
            size += len(PROCESSES)
        self.sizes[name].add(size)
        return size

    def new(self, op, name, how="plain", size=None, **more):
        # A command or an S3 client that brings no key gets the library's, which cannot be used again.
        is_keyed = self.by == "native" or how.startswith("parts") or random.random() < 0.7
        write = Write(
            next(self.ids),
            op,
            name,
            how,
            size,
            key=new_key(random.random() < 0.5) if is_keyed else None,
            **more,
        )
        write.content = write.id if op == "put" and write.content is None else write.content
        self.writes.append(write)
        return write

    def condition(self, name, op):
        if self.by == "s3":
            choices = [self.etags.get(name)] + [["absent", 1]] * (op != "delete")
        else:
            choices = [["version", self.seen.get(name, 1)]] * 2 + [["absent", 1]] * (op != "delete")
            choices += [["present", 1], ["not_version", self.seen.get(name, 1)]] * (
                self.by == "native"
            )
        return (
            random.choice(choices)
            if random.random() < 0.3 and (self.by, op) != ("s3", "delete")
            else None
        )

    async def drive(self, write):
        """Sends a write as a client would, at times twice at once, and at times again only much later."""
        if (
            write.key
            and not write.doomed
            and write.how not in ("resumed", "parts-and-abort")
            and random.random() < 0.08
        ):
            await asyncio.gather(self.attempt(write), self.attempt(write))
        else:
            await self.attempt(write)
        is_given_up = not write.in_doubt and write.how != "resumed" and random.random() < 0.5
        for _ in range(3 * bool(write.key and not write.doomed and not is_given_up)):
            if write.result is None and self.is_running:
                await asyncio.sleep(random.choice([0, 0, 0.1, 1, 5]))
                await self.attempt(write)

    async def put(self, name):
        how = weighted(PUTS[self.by])
        least = weighted({2000: 70, 15_000: 22, 260_000: 6, 1_100_000: 1.5, 5_300_000: 0.2})
        least = 1_200_000 if how == "resumed" else least
        size, cond = (
            self.size_for(name, least + random.randrange(3000)),
            self.condition(name, "put"),
        )
        if how == "parts-with-an-early-condition":
            cond = ["absent", 1]
        if how == "copied":
            await self.drive(
                source := self.new("put", self.cold_name(), size=self.size_for(name, 2000))
            )
            if source.result:
                await self.drive(
                    self.new(
                        "put", name, how, source.size, content=source.content, source=source.name
                    )
                )
        else:
            await self.drive(self.new("put", name, how, size, cond=None if how in DOOMED else cond))

    async def put_cold(self, _):
        size = random.choice(
            BOUNDARIES[: None if self.cold_bytes < COLD_BYTES and random.random() < 0.1 else 6]
        )
        self.cold_bytes += size
        await self.drive(
            self.new("put", self.cold_name(), "file" if self.by == "command" else "plain", size)
        )

    async def delete(self, name):
        await self.drive(self.new("delete", name, cond=self.condition(name, "delete")))

    async def copy(self, name):
        source = random.choice(
            [self.hot_name(), self.hot_name(), self.old_name()] + [name] * (self.by == "native")
        )
        if self.by != "s3" and (self.by != "command" or source != name):
            await self.drive(
                self.new("copy", name, source=source, cond=self.condition(name, "copy"))
            )

    def answered(self):
        """An earlier write that has its result, and is well within the retry window."""
        write = random.choice(self.writes[-random.choice([20, 300, 20000]) :] or [None])
        return write if write and write.key and write.result and now() - write.made < 420 else None

    async def replay(self, _):
        if write := self.answered():
            await self.attempt(write)

    async def reuse_key(self, _):
        """With other bytes it must be refused. For another identity it is another key."""
        if (
            (old := self.answered())
            and old.op == "put"
            and old.how in ("plain", "pipe")
            and not old.label
            and not old.cond
        ):
            write = self.new("put", old.name, "other-bytes", self.size_for(old.name, 2500))
            if self.by == "native" and not old.is_lent and random.random() < 0.5:
                write.how, write.label, old.is_lent = "other-identity", "other", True
            write.key = old.key
            await self.drive(write)

    async def get(self, name):
        a, b = (
            random.choice([0, 1, 1999, BLOCK - 1, BLOCK, 300_000]),
            random.choice([1, BLOCK, 40 * BLOCK]),
        )
        wanted = random.choice(
            [None, None, None, ["bounded", a, a + b], ["from", a, 0], ["suffix", b, 0]]
        )
        await self.read(name, range=None if name.startswith("cold") else wanted)

    async def get_oddly(self, name):
        if self.by == "native" and random.random() < 0.4:
            await self.read(name, how="follow")
        elif self.by == "native" and random.random() < 0.7:
            await self.read(name, pinned=self.seen.get(name))
        elif self.by == "native":
            await self.read(name, wait_ms=300)

    async def head(self, name):
        await self.read(name, "head")

    async def get_old(self, _):
        await self.get(self.old_name())

    async def list_near(self, name):
        if self.by not in ("command", "go"):
            await self.list(
                "/".join(self.old_name().split("/")[:3]) + "/"
                if random.random() < 0.1
                else name[: name.index("/", 4) + 1]
            )

    def hot_name(self):
        return f"hot/{int(now() - self.scene['began']) // 20}/{random.choice(HOT)}"

    def old_name(self):
        return random.choice(self.writes).name if self.writes else self.hot_name()

    async def mix(self):
        work = {
            self.put: 26,
            self.put_cold: 4,
            self.delete: 7,
            self.copy: 4,
            self.replay: 10,
            self.reuse_key: 2,
            self.get: 25,
            self.get_oddly: 8,
            self.head: 5,
            self.get_old: 8,
            self.list_near: 4,
        }
        while self.is_running:
            name = self.hot_name()
            for _ in range(
                random.randint(1, 4)
                * (len(self.tasks) < {"command": 40, "go": 12}.get(self.by, 400))
            ):
                self.spawn(weighted(work)(name))
            await asyncio.sleep(random.expovariate(BURSTS_A_SECOND[self.role]))

    async def storm(self):
        """Drops every connection, and makes a hundred new ones, each with a write of its own."""

        async def one():
            write, link = (
                self.new("put", name := self.hot_name(), size=self.size_for(name, 15_000)),
                None,
            )
            with contextlib.suppress(Error, TimeoutError):
                link = await asyncio.wait_for(
                    self.native.dial(gateway := random.choice(list(self.scene["gateways"]))), 3
                )
                asyncio.get_running_loop().call_later(random.random() / 3, link.close)
                await self.attempt(write, link=link, via=gateway)
            await self.drive(write)

        for link in self.native.links.values():
            link.close()
        await asyncio.gather(*(one() for _ in range(100)))

    # Feeds, settings and buckets. These go by the native protocol, one step at a time.

    async def insist(self, work, gateway=None):
        """Repeats `work(link)` until the answer is a lasting one, and gives its code and its payload."""
        deadline = now() + 120
        while now() < deadline:
            try:
                async with asyncio.timeout(5):
                    return "OK", await work(
                        await self.native.link({"via": gateway} if gateway else {})
                    )
            except (Error, TimeoutError) as error:
                if getattr(error, "definite", False) and error.code not in (
                    "Busy",
                    "Draining",
                    "Unavailable",
                    "NoDial",
                    "Lost",
                ):
                    return error.code, None
                await asyncio.sleep(0.3)
        return None, None

    async def follow(self, reader, is_done):
        cursor = None
        while True:
            start, request = (
                now(),
                {1: self.scene["bucket"], 3: cursor, 4: None if cursor else 1, 5: 500},
            )
            code, page = await self.insist(lambda link, it=request: link.page("watch", it))
            if code != "OK":
                return self.claim([64, 65], False, f"a feed that was being followed gave {code}")
            changes = [decode(it) for number, it in fields(page) if number == 1]
            changes = [
                [it[1].decode(), "delete" if it.get(2) else "put", it.get(3, 0), it.get(4, 0)]
                for it in changes
            ]
            cursor, more = decode(page)[2], bool(decode(page).get(3))
            self.record(t="feed", reader=reader, start=start, end=now(), changes=changes, more=more)
            if not more and is_done():
                return
            await asyncio.sleep(0 if more else 0.1)

    async def change_settings(self):
        async def look():
            code, page = await self.insist(lambda link: link.page("configure", {1: "settings"}))
            return code == "OK" and (
                decode(page).get(1, 0),
                decode(decode(page).get(2, b"")).get(2),
            )

        if before := await look():
            value, time_left, code = os.urandom(8), random.choice([None, None, 3000, 300]), "OK"
            try:
                async with asyncio.timeout(10):
                    request = {1: "settings", 2: before[0], 3: {1: "note", 2: value}}
                    await (await self.native.link({})).page("configure", request, time_left)
            except (Error, TimeoutError) as error:
                code = getattr(error, "definite", False) and error.code
            if code and (after := await look()):
                self.claim(
                    [63] + [32] * (code != "OK"),
                    (after[1] == value) == (code == "OK"),
                    f"a change of settings with {time_left} ms left got {code}, and in force: {after[1] == value}",
                )

    async def use_a_bucket(self):
        bucket = f"brief-{self.scene['bucket']}-{next(self.ids)}"
        put, late, delete = ({1: bucket, 2: name, 3: new_key()} for name in "xyx")
        create, early, remove = ({1: bucket, 2: new_key()} for _ in range(3))
        steps = [
            (62, "OK", "create_bucket", create),
            (1, "OK", "put", put),
            (62, "BucketNotEmpty", "delete_bucket", early),
            (57, "OK", "delete", delete),
            (62, "OK", "delete_bucket", remove),
            (62, "BucketNotFound", "put", late),
            (62, "OK", "create_bucket", create),
            (62, "BucketNotFound", "head", {1: bucket, 2: "x"}),
            (38, "OK", "put", put),
            (38, "OK", "delete", delete),
        ]
        for step, (promise, right, op, request) in enumerate(steps):
            attempts = []

            async def work(link, attempts=attempts, op=op, request=request):
                attempts.append(link)
                return await (
                    link.put(request, b"bytes") if op == "put" else link.call(op, request)
                )

            code, _ = await self.insist(work)
            # A refusal is no result, so an attempt that got no answer may yet remove the bucket.
            if code is None or request is early and len(attempts) > 1:
                return
            self.claim(
                [promise],
                code == right,
                f"step {step} in the life of a bucket, {op}, got {code} and not {right}",
                # Reads go on in a full cluster, and so does the delete of an object that is there.
                found_no_room=code == "StorageFull" and op != "head" and promise != 57,
            )
            if code != right:
                return

    async def trespass(self):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(3):
                try:
                    await (await self.native.link({}, token="neighbour")).call(
                        "head", {1: self.scene["bucket"], 2: "fixed/small"}
                    )
                    self.claim([124], False, "another tenant has read an object")
                except Error as error:
                    self.claim([124], error.code != "NotFound", f"another tenant got {error.code}")

    async def repeat(self, work, pause):
        while self.is_running:
            await work()
            await asyncio.sleep(pause)

    # Stalls

    async def stall_a_connection(self):
        """Stalls 127 streams of one connection, and compares its last with another connection to the same gateway."""
        gateway, start, go = random.choice(list(self.scene["gateways"])), now(), asyncio.Event()
        with contextlib.suppress(Error, TimeoutError), contextlib.ExitStack() as links:
            for place in (
                "stalled",
                "control",
            ):  # They are kept, so that leaked slots or credit add up.
                await asyncio.wait_for(self.native.link({"via": gateway}, place), 3)
            link, control = (
                self.native.links[gateway, it, "token"] for it in ("stalled", "control")
            )
            links.callback(go.set)
            stalled = set()

            async def stall(number, got=0):
                stalled.add(number)
                await go.wait()
                if number > 5 or got > 3 * MIB:
                    raise Error("Abandoned", definite=True)

            def stream(n):
                if n % 3 == 2:
                    write = self.new(
                        "put", self.cold_name(), "stalled", random.choice([40_000, 300_000])
                    )
                    write.label = "stalled"
                    return self.attempt(write, 40, link=link, via=gateway, midway=lambda: stall(n))
                wanted = ["from", random.randrange(self.scene["big"] - 8 * MIB) if n else 0, 0]
                options = {"link": link, "midway": lambda got: stall(n, got)}
                return self.read(
                    "fixed/big", limit=40, range=wanted, via=gateway, how="stalled", options=options
                )

            async def small(name, on):
                call = await self.read(name, limit=3, via=gateway, options={"link": on})
                return call["end"] - call["start"]

            streams = [self.spawn(stream(n)) for n in range(127)]
            while len(stalled) < 127 and now() < start + 10 and not link.dead:
                await asyncio.sleep(0.1)
            await asyncio.sleep(random.choice([0, 1, 3]))
            count, pairs = len(stalled), []
            received = {it: it.received for it in link.streams.values()}
            for name in ["fixed/small"] * 9 + ["fixed/medium"] * 3:
                pairs.append(await asyncio.gather(small(name, link), small(name, control)))
            # A download that has stalled still gets what it has given credit for, which takes time.
            blocks = sum(it.received - before for it, before in received.items())
            go.set()
            ends = {it["code"] for it in await asyncio.gather(*streams)}
            beside, alone = (statistics.median(it) for it in zip(*pairs))
            is_held_back = beside > 3 * alone + 0.05 or sum(a > b + 1 for a, b in pairs) > 2
            where = {"via": gateway, "start": start}
            self.claim(
                [74, 75], count >= 120, f"{count} of 127 streams got as far as their stall", **where
            )
            self.claim(
                [7, 11, 69],
                not is_held_back,
                f"beside {count} stalled streams, gets took {beside * 1e3:.1f} ms, "
                f"and {alone * 1e3:.1f} ms on another connection, while {blocks} blocks came",
                **where,
            )
            self.claim(
                [70],
                not ends & {"Cancelled", "CreditKept", "Busy", "Lost"},
                f"stalled streams ended with {ends}",
                **where,
            )

    async def crowd_a_gateway(self):
        """Another tenant stalls 1,500 streams, and gives huge credit on a socket that it never reads."""
        gateway, start, links, streams = random.choice(list(self.scene["gateways"])), now(), [], []

        async def stall(link, n):
            is_upload, request = n % 2 and link is not links[0], {1: "crowd", 2: "big"}
            request |= {2: "n" * 900 + str(n), 3: new_key(), 7: Fixed(1)} if is_upload else {}
            async with link.open(
                "put" if is_upload else "get",
                request,
                60000 if link is links[0] else 4 * (not is_upload),
            ) as it:
                streams.append(it)
                await it.send(bytes(2 * BLOCK), 1, 0, 2 * BLOCK * is_upload)
                await it.answer()

        with contextlib.suppress(Error, TimeoutError), contextlib.ExitStack() as stack:
            for _ in range(12):
                links.append(
                    await asyncio.wait_for(self.native.dial(gateway, token="neighbour"), 3)
                )
                stack.callback(links[-1].close)
            await asyncio.sleep(0.2)
            stalls = asyncio.gather(
                *(stall(link, n) for link in links for n in range(128)), return_exceptions=True
            )
            await asyncio.sleep(0)
            links[0].task.cancel()
            await asyncio.sleep(3)
            credit = sum(it.credit for it in streams) * BLOCK
            self.claim(
                [8, 12],
                credit <= self.scene["budget"],
                f"{len(streams)} stalled streams hold {credit} bytes of credit",
            )
            codes = []
            for _ in range(2):
                if old := self.native.links.pop((gateway, "", "token"), None):
                    old.close()  # So it must be able to dial, too.
                codes.append((await self.read("fixed/small", limit=5, via=gateway))["code"])
            self.claim(
                [77, 79, 80],
                "OK" in codes,
                f"beside a tenant with {len(streams)} stalled streams, gets got {codes}",
                via=gateway,
                start=start,
            )
            stack.close()
            await stalls

    async def stall(self):
        await random.choice([self.stall_a_connection] * 3 + [self.crowd_a_gateway])()

    # The orders that `check` gives

    async def each(self, items, work):
        """`work` says whether it succeeded. On a cluster that is broken for good, the rest would only take long."""

        async def worker():
            for item in queue:
                if not await work(item):
                    failures.append(item)
                if len(failures) >= 8:
                    return

        queue, failures = iter(items), []
        await asyncio.gather(*(worker() for _ in range(4 if self.by == "command" else 16)))

    async def prepare(self):
        if self.scene["is_restored"]:
            links = [await self.native.link({"via": it}) for it in self.scene["gateways"]]
            Dates.ahead_ms = max(0, *(it.ahead_ms for it in links))  # O-16
        if self.number == KEEPS_VERSIONS:
            await versions.prepare(self)
        if self.number == 0:
            link, other = await self.native.link({}), await self.native.link({}, token="neighbour")
            for on, bucket in [
                (link, self.scene["bucket"]),
                (link, "settings"),
                (other, "crowd"),
                (other, "settings"),
            ]:
                try:
                    await on.call("create_bucket", {1: bucket, 2: new_key(), 3: 1})
                except Error as error:
                    if error.code != "BucketExists":  # As it does after a restore.
                        raise
            await other.put({1: "crowd", 2: "big", 3: new_key()}, bytes(8 * MIB))
            for name, size in {"fixed/small": 2048, "fixed/medium": 2 * MIB}.items():
                assert (await self.attempt(self.new("put", name, size=size), 60))["code"] == "OK"

    async def prepare_errands(self) -> None:
        if self.number == IS_LOGGED:
            await access.prepare(self)
        if self.number == HAS_MIRRORS:
            await mirrors.prepare(self)

    async def start(self):
        self.spawn(self.repeat(self.stall, 0.5) if self.role == "stalls" else self.mix())
        if self.number == 0:
            self.spawn(self.follow("live", lambda: not self.is_running))
        if self.number == 1:
            for work in (self.change_settings, self.use_a_bucket, self.trespass):
                self.spawn(self.repeat(work, 2))
        for errand in ERRANDS.get(self.number, []):
            self.spawn(self.repeat(functools.partial(errand, self), 2))

    async def stop(self):
        self.is_running = False
        if self.tasks:
            await asyncio.wait(self.tasks, timeout=100)

    async def settle(self, oldest=0):
        """Sends each write that is in doubt again, until it has its result."""

        async def one(write):
            tries = 3
            while tries and write.result is None:
                code = (await self.attempt(write, 15))["code"]
                if code == "UploadNotFound":
                    write.in_doubt = False
                # A copy onto itself gives way to the other resends (O-44). The judge sees that one came.
                has_given_way = code == "Superseded" and write.source == write.name
                tries -= not has_given_way or write.attempts > 30
            return write.result or not write.in_doubt

        doubts = [
            it for it in self.writes if it.in_doubt and it.key and not it.result and not it.doomed
        ]
        await self.each([it for it in doubts if now() - it.made > oldest], one)

    async def replay_many(self):
        async def one(write):
            return (await self.attempt(write, 15))["outcome"] == "result"

        await self.each(
            filter(
                None, (self.answered() for _ in range(60 if self.by in ("command", "go") else 400))
            ),
            one,
        )

    async def read_back(self):
        async def one(name):
            for _ in range(3):
                if (code := (await self.read(name, limit=15, how="final"))["code"]) in (
                    "OK",
                    "NotFound",
                ):
                    break
            self.claim(
                [84, 1], code in ("OK", "NotFound"), f"{name[:40]!r} cannot be read back: {code}"
            )
            return code in ("OK", "NotFound")

        await self.each({it.name for it in self.writes}, one)
        if self.number == KEEPS_VERSIONS:
            await versions.read_back(self)
        if self.number == IS_LOGGED:
            await access.read_back(self)
        if self.number == HAS_MIRRORS:
            await mirrors.read_back(self)
        if self.number == 0:
            await self.list("", 120)
            await self.follow(f"final-{now():.0f}", lambda: True)

    async def obey(self):
        logging.getLogger("asyncio").setLevel(logging.CRITICAL)
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(400))
        random.seed(f"{self.scene['seed']}/{self.number}")
        while order := await asyncio.to_thread(self.orders.recv):
            if order == "storm":
                if self.role == "native":
                    self.spawn(self.storm())
            else:
                if order == "start":
                    self.spawn(self.repeat(lambda: self.settle(oldest=60), 5))
                await getattr(self, order)()
                self.orders.send("done")


def run(*arguments):
    asyncio.run(Load(*arguments).obey())
