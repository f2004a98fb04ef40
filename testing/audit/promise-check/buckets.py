"""Errands that each set a bucket up: a feed that is added late, a quota, `undo -r`, and S3's lock."""

import asyncio
import base64
import contextlib
import datetime
import hashlib
import random
import time
from typing import Any

from clients import S3, Command
from errands import Dropped
from versions import list_versions
from wire import Error, Fixed, decode, fields, info, new_key

now = time.monotonic
QUOTA_WITHIN_S = 25  # It leaves time for the longest pause of one node.


class Bucket:
    """A new bucket. Its errand is dropped as soon as a step gets no lasting answer."""

    def __init__(self, load: Any, kind: str) -> None:
        self.load, self.name = load, f"{kind}-{load.scene['bucket']}-{next(load.ids)}"
        self.url, self.claim = f"kh://{self.name}", load.claim

    async def make(self, *settings: str) -> None:
        await self.run("mb", self.url)
        if settings:
            await self.run("bucket", "set", self.url, *settings)

    def run(self, *arguments: str) -> Any:
        return Command(self.load.scene).run({}, *arguments)

    async def call(self, op: str, name: str, more: Any = None, data: bytes = b"") -> Any:
        request = {1: self.name, 2: name, 3: None if op in ("get", "head") else new_key()}
        request |= more or {}

        def send(link: Any) -> Any:
            if op == "get":
                return link.get(request)
            return link.put(request, data) if op == "put" else link.call(op, request)

        code, answer = await self.load.insist(send)
        if not code:
            raise Dropped
        return code, answer

    async def must(self, op: str, name: str, more: Any = None, data: bytes = b"") -> Any:
        code, answer = await self.call(op, name, more, data)
        if code != "OK":
            raise Dropped
        return answer

    async def http(
        self, method: str, name: str, query: Any = None, *rest: Any, limit: float = 45
    ) -> Any:
        call, client = {"limit": limit, "bucket": self.name}, S3(self.load.scene)
        answer = await asyncio.to_thread(client.exchange, call, method, name, query, *rest)
        if not answer.is_whole or answer.status >= 500 and answer.status != 501:
            raise Dropped
        return answer


async def add_a_feed(load: Any) -> None:
    """A reader begins a watch as soon as it can, and then lists. Names are being written all along."""
    bucket, is_over = Bucket(load, "fed"), asyncio.Event()
    written: dict[str, float] = {}

    async def write() -> None:
        while not is_over.is_set() and len(written) < 200:
            name, start = str(next(load.ids)), now()
            with contextlib.suppress(Dropped):
                await bucket.must("put", name)
                written[name] = start
            await asyncio.sleep(0.02)

    async def page(op: str, request: dict[int, Any]) -> Any:
        code, data = await load.insist(lambda link: link.page(op, {1: bucket.name} | request))
        if not code:
            raise Dropped
        names = [decode(it)[1].decode() for number, it in fields(data or b"") if number == 1]
        return code, names, decode(data or b"")

    async def read(request: dict[int, Any]) -> list[str]:
        code, names, it = await page("watch", request)
        load.claim([65, 186], code == "OK", f"an added feed gave {code}")
        return list(names + (await read({3: it[2]}) if it.get(3) else []))

    async def list_from(cursor: bytes | None) -> list[str]:
        code, names, it = await page("list", {6: cursor})
        load.claim([51, 56], code == "OK", f"a new bucket's list gave {code}")
        return list(names + (await list_from(it[2]) if it.get(2) else []))

    with contextlib.suppress(Dropped, Error), contextlib.ExitStack() as stack:
        await bucket.make()
        stack.callback(is_over.set)
        writers = [load.spawn(write()) for _ in range(3)]
        adding = asyncio.ensure_future(bucket.run("bucket", "set", bucket.url, "--feed"))
        stack.callback(adding.cancel)
        while True:
            was_added = adding.done() and await adding is not None
            code, _, first = await page("watch", {})
            if code != "NoFeed" or was_added:
                break
            await asyncio.sleep(0.01)
        load.claim([186], code == "OK", f"an added feed gave {code}")
        listed = await list_from(None)
        await adding
        added = now()
        await asyncio.sleep(0.2)
        is_over.set()
        await asyncio.gather(*writers)
        later, everything = await read({3: first.get(2)}), await read({4: 1})
        missed = written.keys() - {*listed, *later}
        load.claim([186], not missed, f"neither a list nor an added feed has {sorted(missed)}")
        missed = {name for name, start in written.items() if start > added} - {*everything}
        is_exact = not missed and len(everything) == len({*everything})
        load.claim([64, 186], is_exact, f"an added feed repeats a write, or lacks {sorted(missed)}")
    await asyncio.sleep(3 * load.is_running)


async def await_puts(bucket: Bucket, right: str) -> None:
    """Each is refused or fails its condition, so none adds to the usage."""
    start, code = now(), None
    while code != right and now() < start + QUOTA_WITHIN_S:
        await asyncio.sleep(0.3)
        code, _ = await bucket.call("put", "probe", {4: {2: 1}})
    what = f"puts under a quota still get {code}, and not {right}"
    bucket.claim([160], code == right, what, start=start, via="")
    if code != right:
        raise Dropped


async def reach_a_quota(load: Any) -> None:
    bucket, first = Bucket(load, "quota"), {3: new_key()}
    quota = ["admin", "quota", "default", f"--bucket={bucket.name}"]

    async def expect(right: set[str], op: str, name: str, *rest: Any) -> None:
        code, _ = await bucket.call(op, name, *rest)
        what = f"at a quota, a {op} of {name} got {code}"
        load.claim([160], code in right, what, start=start, via="")

    with contextlib.suppress(Dropped, Error):
        await bucket.make("--keep-old=1d")
        await bucket.run(*quota, random.choice(["--objects=3", "--space=9000B"]))
        version = info(await bucket.must("put", "a", first, bytes(3000)))["version"]
        await bucket.must("put", "b", None, bytes(3000))
        await asyncio.sleep(2.5)
        start = now()
        await expect({"OK"}, "put", "the-last-that-fits", None, bytes(3000))
        await bucket.must("head", "the-last-that-fits")
        await await_puts(bucket, "StorageFull")
        await asyncio.sleep(3)
        await expect({"OK", "Superseded"}, "put", "a", first, bytes(3000))
        await expect({"OK"}, "get", "a")
        await expect({"OK"}, "set", "a", {5: {6: {2: {1: "s3:tagging", 2: "a=b"}}, 8: True}})
        # This one would add a version, so a quota could be passed without bound (C4).
        await expect({"StorageFull"}, "set", "a", {5: {4: "text/plain"}})
        await expect({"OK"}, "delete", "a")
        if not (entries := await list_versions(load, bucket.name, "a")):
            raise Dropped
        await expect({"OK"}, "set", "a", {5: {1: version, 2: entries[0]["version"]}})
        await expect({"StorageFull"}, "copy", "new", {6: bucket.name, 7: "b"})
        await expect({"StorageFull"}, "create_multipart", "new")
        await expect({"StorageFull"}, "put", "new", {10: Fixed(1)}, b"live")
        status = (await bucket.http("PUT", "new", None, b"new")).status
        load.claim([160], status == 403, f"at a quota, S3 gave {status}", start=start, via="")
        await expect({"NotFound"}, "head", "new")
        for name in ("a", "b", "new"):
            if (entries := await list_versions(load, bucket.name, name)) is None:
                raise Dropped
            for entry in entries:
                await bucket.must("remove_version", name, {4: entry["id"]})
        await await_puts(bucket, "ConditionFailed")
    with contextlib.suppress(Error):
        await bucket.run(*quota)


async def undo_a_mistake(load: Any) -> None:
    """The command is killed part of the way, and is run again until it succeeds."""
    bucket, names = Bucket(load, "undo"), [f"show/{it}" for it in range(16)]
    failures: list[str] = []

    async def put(name: str, text: str) -> None:
        await bucket.must("put", name, {5: {1: f"text/{text}"}}, f"{text} {name}".encode())

    async def expect(name: str, text: str | None) -> None:
        (_, data), (_, head) = await bucket.call("get", name), await bucket.call("head", name)
        found = data and (data.decode(), decode(decode(head or b"").get(5, b"")).get(1))
        right = text and (f"{text} {name}", f"text/{text}".encode())
        what = f"after undo -r, {name} is {found}, and not {right}"
        load.claim([158], found == right, what)

    async def undo(within: float, *options: str) -> bool:
        try:
            async with asyncio.timeout(within):
                await bucket.run("undo", "-r", f"{bucket.url}/show", f"--since={since}", *options)
        except (Error, TimeoutError) as error:
            failures.append(str(error))
            return False
        return True

    with contextlib.suppress(Dropped, Error):
        await bucket.make("--keep-old=1d")
        for name in [*names[:4], "show/gone"]:
            await put(name, "early")
        for name in [*names, "shows"]:
            await put(name, "good")
        await bucket.must("delete", "show/gone")
        await asyncio.sleep(0.5)
        since = datetime.datetime.now(datetime.UTC).strftime("%FT%T.%f")[:-3] + "Z"
        await asyncio.sleep(0.5)
        for name in random.choices(names, k=20):
            if (op := random.choice(["put", "delete", "set"])) == "put":
                await put(name, "bad")
            else:
                await bucket.call(op, name, {5: {4: "text/bad"}} if op == "set" else None)
        for name in ("show/new", "shows"):
            await put(name, "later")
        await undo(random.uniform(0.01, 0.1))
        start, is_done = now(), await undo(45) or await undo(45) or await undo(45)
        what = f"undo -r has failed three times: {failures[-1:]}"
        load.claim([158], is_done, what, start=start, via="")
        due = dict.fromkeys(names, "good") | {"show/new": "later", "shows": "later"}
        for name in [*due, "show/gone"] * is_done:
            await expect(name, due.get(name))
    await asyncio.sleep(3 * load.is_running)


async def lock_through_s3(load: Any) -> None:
    """Every way to be rid of a locked version must be refused, by S3 and natively."""
    bucket = Bucket(load, "lock")

    def date(days: float) -> str:
        return time.strftime("%FT%TZ", time.gmtime(time.time() + days * 86_400))

    def send(method: str, name: str, query: Any, xml: str = "", **headers: str) -> Any:
        headers["content-md5"] = base64.b64encode(hashlib.md5(xml.encode()).digest()).decode()
        headers = {key.replace("_", "-"): it for key, it in headers.items()}
        return bucket.http(method, name, query, xml.encode(), headers if xml else {})

    def retain(days: float, mode: str = "COMPLIANCE") -> Any:
        xml = f"<Mode>{mode}</Mode><RetainUntilDate>{date(days)}</RetainUntilDate>"
        return "PUT", "a", version | {"retention": ""}, f"<Retention>{xml}</Retention>"

    with contextlib.suppress(Dropped, Error):
        await bucket.http("PUT", "", None, b"", {"x-amz-bucket-object-lock-enabled": "true"})
        own = {"x_amz_object_lock_mode": "COMPLIANCE"}
        own["x_amz_object_lock_retain_until_date"] = date(3)
        if (put := await send("PUT", "a", None, "master", **own)).status != 200:
            return
        version = {"versionId": (number := put.headers["x-amz-version-id"])}
        entry = f"<Object><Key>a</Key><VersionId>{number}</VersionId></Object>"
        suspend = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"
        requests = {
            "a delete of the version": ("DELETE", "a", version),
            "a multi-delete": ("POST", "", {"delete": ""}, f"<Delete>{entry}</Delete>"),
            "a shorter retention": retain(1),
            "a weaker mode": retain(4, "GOVERNANCE"),
            "an empty retention": ("PUT", "a", version | {"retention": ""}, "<Retention/>"),
            "a suspension": ("PUT", "", {"versioning": ""}, suspend),
            "a delete of the bucket": ("DELETE", "", None),
        }
        await send(*random.choice([("DELETE", "a", None), ("PUT", "a", None, "other"), retain(5)]))
        for what, request in random.sample(list(requests.items()), 4):
            answer = await send(*request)
            is_refused = answer.status >= 400 or b"<Error>" in answer.data
            load.claim([155, 156], is_refused, f"under S3's lock, {what} got {answer.status}")
        commands = [
            ["rm", f"{bucket.url}/a", f"--version={number}"],
            ["rm", "-r", bucket.url, "--all-versions"],
            ["bucket", "set", bucket.url, "--keep-old=off"],
            ["bucket", "set", bucket.url, "--keep-old=1s"],
        ]
        with contextlib.suppress(Error):
            await bucket.run(*(command := random.choice(commands)))
        await asyncio.sleep(5)
        answer = await send("GET", "a", version)
        until = answer.headers.get("x-amz-object-lock-retain-until-date", "")
        what = f"after {command}, a locked version gave {answer.status}, until '{until}'"
        load.claim([155, 156], answer.data == b"master" and until > date(2.9), what)
