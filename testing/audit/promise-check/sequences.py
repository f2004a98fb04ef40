"""A load of the Python and Go libraries, with their hedges, in which every answer is known beforehand.

Each folder has one writer, which makes one call at a time. So an attempt that lost its race, and takes
effect later all the same, shows in a later answer, in a list, or in the bucket's feed.
"""

import base64
import collections
import contextlib
import importlib
import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any, NamedTuple, Self

from farm import until

NAMES = ["a", "b", "c/d", "c/e", "f/g/h"]
SIZES = [0, 9, 9, 9, 3000, 3000, 40_000, 200_000, 300_000]
ANSWERS = ("NotFound", "ConditionFailed", "BucketNotFound", "BucketNotEmpty", "BucketExists")
DEPTHS = (0, 1, 2, 3)


class Held(NamedTuple):
    version: int
    data: bytes


class Unknown(Exception):
    """The call may yet take effect, so its folder can no longer be judged."""


class Refused(Exception):
    """The call has failed with no effect."""


class Puppet:
    """The Go library, behind the methods of the Python one that it shares."""

    def __init__(self, scene: Any) -> None:
        self.process: Any = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", scene["go"]],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"KEELHAUL_CONFIG": str(scene["config"])},
        )

    def ask(self, op: str, bucket: str, name: str, options: Any, **more: str) -> Any:
        request = {"Op": op, "Bucket": bucket, "Name": name, "Key": options.get("idempotency_key")}
        request |= {"Absent": options.get("if_absent"), "Version": options.get("if_version")}
        self.process.stdin.write(json.dumps(request | more).encode() + b"\n")
        self.process.stdin.flush()
        reply = json.loads(self.process.stdout.readline())
        if reply["status"] == "ok":
            return Held(reply["version"], base64.b64decode(reply["body"] or ""))
        if reply["status"] in ("not_found", "condition_failed"):
            return reply["status"].title().replace("_", "")
        raise (Unknown if reply["status"] == "unknown" else Refused)(reply["reason"])

    def put(self, bucket: str, name: str, data: bytes, **options: Any) -> Any:
        return self.ask("put", bucket, name, options, Body=base64.b64encode(data).decode())

    def copy(self, _: str, source: str, bucket: str, name: str, **options: Any) -> Any:
        return self.ask("copy", bucket, name, options, Source=source)

    def delete(self, bucket: str, name: str, **options: Any) -> Any:
        answer = self.ask("delete", bucket, name, options)
        return answer if isinstance(answer, str) else answer.version or None

    def get(self, bucket: str, name: str) -> Any:
        answer = self.ask("get", bucket, name, {})
        return answer if isinstance(answer, str) else answer.data


class Folder:
    def __init__(self, load: "Sequences", client: Any, bucket: str, prefix: str) -> None:
        self.load, self.client, self.bucket, self.prefix = load, client, bucket, prefix
        self.held: dict[str, Held] = {}
        self.changes: dict[str, list[tuple[str, int]]] = collections.defaultdict(list)
        self.names = [prefix + it for it in NAMES]

    def call(self, method: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        """Gives its result, or the kind of its error if that is an answer."""
        line = {"op": method.__name__, "by": type(self.client).__name__, "start": time.monotonic()}
        answer, code = None, "OK"
        try:
            answer = method(*arguments, **options)
        except self.load.library.Error as error:
            answer = code = error.kind
            if isinstance(error, self.load.library.OutcomeUnknown):
                raise Unknown(error) from None
            if error.kind not in ANSWERS:
                raise Refused(error) from None
        except (Unknown, Refused) as error:
            code = type(error).__name__
            raise
        finally:
            self.load.failures += [code] * (code not in ("OK", *ANSWERS))
            line |= {"sent": f"{arguments!r:.120} {options}", "got": f"{answer!r:.120}"}
            self.load.nemesis.record(t="call", **line, code=code, end=time.monotonic())
        return answer

    def expect(self, promises: list[int], what: str, found: Any, right: Any) -> None:
        what = f"{what} in {self.bucket}/{self.prefix} gave {found!r:.200}, not {right!r:.200}"
        if not self.load.nemesis.claim(promises + self.load.promises, found == right, what):
            raise Unknown(what)

    def condition(self, name: str, may_be_absent: bool = True) -> tuple[dict[str, Any], bool]:
        """Options for a write, and whether their condition holds."""
        key = {"idempotency_key": os.urandom(8).hex()} if random.random() < 0.3 else {}
        version, chance = self.held[name].version if name in self.held else 0, random.random()
        if chance < 0.25 and may_be_absent:
            return key | {"if_absent": True}, not version
        if chance < 0.45 and version:
            return key | {"if_version": version}, True
        if chance < 0.55:
            return key | {"if_version": version + 1}, False
        return key, True

    def saved(self, what: str, name: str, answer: Any, data: bytes, refusal: str | None) -> None:
        self.expect([4, 48], what, answer if isinstance(answer, str) else None, refusal)
        if not refusal:
            self.held[name] = Held(answer.version, data)
            self.changes[name].append(("put", answer.version))

    def put(self, name: str) -> None:
        data, (options, holds) = os.urandom(random.choice(SIZES)), self.condition(name)
        answer = self.call(self.client.put, self.bucket, name, data, **options)
        self.saved("a put", name, answer, data, None if holds else "ConditionFailed")

    def copy(self, name: str) -> None:
        source = random.choice([it for it in self.names if it != name])
        options, holds = self.condition(name) if source in self.held else ({}, True)
        answer = self.call(self.client.copy, self.bucket, source, self.bucket, name, **options)
        refusal = "NotFound" if source not in self.held else None if holds else "ConditionFailed"
        self.saved("a copy", name, answer, self.held.get(source, Held(0, b"")).data, refusal)

    def delete(self, name: str) -> None:
        options, holds = self.condition(name, may_be_absent=False)
        answer = self.call(self.client.delete, self.bucket, name, **options)
        version = self.held[name].version if name in self.held else None
        self.expect([4, 57], "a delete", answer, version if holds else "ConditionFailed")
        if holds and version:
            self.changes[name].append(("delete", self.held.pop(name).version))

    def get(self, name: str) -> None:
        right = self.held[name].data if name in self.held else "NotFound"
        self.expect([1, 3, 5], "a get", self.call(self.client.get, self.bucket, name), right)

    def set(self, name: str) -> None:
        answer = self.call(self.client.set_metadata, self.bucket, name, attributes={"a": name})
        data = self.held.get(name, Held(0, b"")).data
        self.saved("a set", name, answer, data, None if name in self.held else "NotFound")

    def join(self, name: str) -> None:
        upload, data = self.call(self.client.begin_upload, self.bucket, name), os.urandom(20)
        for number, part in ((1, b"replaced"), (1, data[:9]), (2, data[9:])):
            self.call(upload.put, number, part)
        answer = self.call(upload.finish, 2, if_absent=(if_absent := random.random() < 0.5))
        is_refused = if_absent and name in self.held
        self.saved("a join", name, answer, data, "ConditionFailed" if is_refused else None)

    def look(self, _: str) -> None:
        def listed() -> list[tuple[str, int]]:
            entries = self.client.list(self.bucket, self.prefix, page_size=random.choice([2, 99]))
            return [(it.name, it.info.version) for it in entries]

        right = sorted((name, it.version) for name, it in self.held.items())
        self.expect([56, 503], "a list", self.call(listed), right)

    def use_a_bucket(self, _: str) -> None:
        client, bucket = self.client, f"brief-{os.urandom(6).hex()}"
        steps: list[Any] = [
            ("BucketNotFound", client.put, "a", b"early"),
            (None, client.create_bucket),
            ("NotFound", client.get, "a"),
            (None, client.put, "a", b"bytes"),
            ("BucketNotEmpty", client.delete_bucket),
            (None, client.delete, "a"),
            ("NotFound", client.get, "a"),
            (None, client.delete_bucket),
            ("BucketNotFound", client.delete_bucket),
            (None, client.create_bucket),
            ("NotFound", client.get, "a"),
            (None, client.delete_bucket),
            ("BucketNotFound", client.get, "a"),
        ]
        for step, (right, method, *more) in enumerate(steps):
            answer = self.call(method, bucket, *more)
            found = answer if isinstance(answer, str) else None
            self.expect([32, 62], f"step {step} in the life of {bucket}", found, right)

    def step(self) -> None:
        steps: dict[Any, float] = {self.put: 10, self.copy: 3, self.delete: 6, self.get: 8}
        if not isinstance(self.client, Puppet):
            steps |= {self.set: 2, self.join: 1, self.look: 4, self.use_a_bucket: 0.2}
        with contextlib.suppress(Refused):
            random.choices(list(steps), list(steps.values()))[0](random.choice(self.names))


class Sequences:
    """A wrong answer breaks `promises` too. Most writers share a stem, which changes every 8 s."""

    def __init__(self, nemesis: Any, promises: list[int], writers: int = 24) -> None:
        sys.path.append(str(nemesis.scene["python"]))
        self.library = importlib.import_module("keelhaul")
        self.nemesis, self.promises, self.numbers = nemesis, promises, itertools.count()
        self.clients = [self.library.Client(nemesis.scene["config"]) for _ in range(4)]
        self.is_done = False
        self.failures: list[str] = []
        self.folders: list[Folder] = []
        self.feeds: dict[tuple[str, str], list[tuple[str, int]]] = collections.defaultdict(list)
        self.threads = [self.thread(self.write, it) for it in range(writers)]

    def thread(self, work: Callable[..., None], *arguments: object) -> threading.Thread:
        def run() -> None:
            try:
                work(*arguments)
            except Exception:  # noqa: BLE001 (the other threads' calls are still worth judging)
                self.nemesis.record(t="rig-error", what=traceback.format_exc())

        return threading.Thread(target=run, daemon=True)

    def __enter__(self) -> Self:
        for depth in DEPTHS:
            self.clients[0].create_bucket(bucket := f"depth-{depth}", feed=True, together=depth)
            self.thread(self.follow, bucket, self.clients[0].watch(bucket)).start()
        self.clients[0].keep_old("depth-1", "1d", lock=True)
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, error: object, *_: object) -> None:
        self.is_done = True
        for thread in self.threads:
            thread.join()
        if not error:
            self.nemesis.heal()
            self.read_back()

    def write(self, number: int) -> None:
        client = self.clients[number % 4] if number % 6 else Puppet(self.nemesis.scene)
        while not self.is_done:
            bucket = f"depth-{random.choice([*DEPTHS, 2, 2, 2])}"
            stem = f"films/{int(time.monotonic()) // 8}"
            folder = Folder(self, client, bucket, f"{stem}/{next(self.numbers)}/")
            with contextlib.suppress(Unknown):
                for _ in itertools.takewhile(lambda _: not self.is_done, range(150)):
                    folder.step()
                    time.sleep(random.uniform(0, 0.04))
                self.folders.append(folder)

    def follow(self, bucket: str, watch: Any) -> None:
        while True:
            try:
                for change in watch:
                    self.feeds[bucket, change.name].append((change.kind, change.version))
            except (self.library.TimedOut, self.library.Unavailable):
                time.sleep(0.2)

    def read_back(self) -> None:
        def lacks() -> list[Any]:
            return [
                (it.bucket, name, self.feeds[it.bucket, name][-6:], it.changes[name][-6:])
                for it in self.folders
                for name in it.names
                if self.feeds[it.bucket, name] != it.changes[name]
            ]

        until(lambda: not lacks(), 30)
        what = f"the feeds of {len(lacks())} names are not as their writes were: {lacks()[:1]}"
        self.nemesis.claim([3, 64, 65, *self.promises], self.folders and not lacks(), what)
        for folder in self.folders:
            folder.client = self.clients[0]
            with contextlib.suppress(Unknown):
                folder.look("")
                for name in folder.names:
                    folder.get(name)
        for bucket in (f"depth-{it}" for it in DEPTHS):
            own = {it.prefix: it for it in self.folders if it.bucket == bucket}
            listed = [it.name for it in self.clients[0].list(bucket, page_size=37)]
            found = [it for it in listed if it.startswith(tuple(own))]
            right = sorted(name for it in own.values() for name in it.held)
            self.nemesis.claim([56, 503], found == right, f"the whole list of {bucket} is wrong")
