"""What a story is told with: a new bucket, a token, and every interface, each call of which is recorded.

A story knows the right answer to each of its steps. Under faults it is dropped as soon as a step gets no
lasting answer, since that step may yet take effect. On a quiet cluster, that breaks its promise.
"""

import asyncio
import base64
import contextlib
import copy
import hashlib
import http.client
import json
import os
import random
import subprocess
import time
import tomllib
import urllib.parse
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

from clients import S3
from errands import Dropped
from farm import inline, shell
from wire import Connection, Error, decode, fields, info, new_key

PASSING = ("Busy", "Draining", "Unavailable", "NoDial", "Lost", "Superseded")
PAGED = ("list", "list_versions", "watch", "configure")
KEYED = ("put", "delete", "copy", "set", "remove_version", "create_multipart")


class Teller:
    def __init__(self, scene: Any, record: Any, folder: Path, title: str, is_quiet: bool) -> None:
        self.scene, self.record, self.folder, self.title = scene, record, folder, title
        self.is_quiet, self.token, self.config = is_quiet, scene["token"], scene["config"]
        self.bucket = f"story-{os.urandom(6).hex()}"

    def expect(self, promises: list[int], what: str, found: Any, right: Any = True) -> None:
        what = f"{self.title}, {what}: {found!r:.300}, where {right!r:.200} is right"
        holds = found == right
        self.record(t="claim", promises=promises, holds=holds, what=what, end=time.monotonic())

    def soon(
        self, promises: list[int], what: str, look: Any, right: Any, within: float = 10
    ) -> None:
        deadline = time.monotonic() + within
        while (found := look()) != right and time.monotonic() < deadline:
            time.sleep(0.2)
        self.expect(promises, what, found, right)

    def note(self, by: str, sent: object, code: object, got: object) -> None:
        line = {"by": by, "sent": f"{sent!r:.200}", "code": str(code), "got": f"{got!r:.200}"}
        self.record(t="story", title=self.title, bucket=self.bucket, end=time.monotonic(), **line)

    # Other places and other people

    def url(self, name: str = "") -> str:
        return f"kh://{self.bucket}/{name}"

    def make(self, *settings: str) -> "Teller":
        self.run("mb", self.url())
        if settings:
            self.run("bucket", "set", self.url(), *settings)
        return self

    def elsewhere(self) -> "Teller":
        """The same client, at a bucket that is not made yet."""
        other = copy.copy(self)
        other.bucket = f"story-{os.urandom(6).hex()}"
        return other

    def holder(self, *options: str) -> "Teller":
        """The holder of a new token, at the same bucket."""
        other, home = copy.copy(self), self.scene["ca"].parent
        other.token = shell(self.scene["program"], "token", home, *options).strip()
        other.config = other.configured()
        return other

    def granted(self, verbs: str, prefix: str = "") -> "Teller":
        return self.holder(f"--grant={verbs}:{self.bucket}{prefix}")

    def configured(self, **more: object) -> Path:
        config = tomllib.loads(self.scene["config"].read_text())
        config |= {"token": self.token, "ca": str(self.scene["ca"])} | more
        path = self.folder / f"{os.urandom(6).hex()}.toml"
        path.write_text("".join(f"{key} = {inline(it)}\n" for key, it in config.items()))
        return path

    # The command

    @contextlib.contextmanager
    def running(self, *arguments: object) -> Iterator[Any]:
        command = [self.scene["program"], *map(str, arguments), "--config", self.config]
        pipe, environment = subprocess.PIPE, os.environ | {"TOKIO_WORKER_THREADS": "2"}
        with subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", *command],
            bufsize=0,
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
            env=environment,
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def command(self, *arguments: object, data: bytes = b"") -> tuple[int, str, str]:
        with self.running(*arguments) as process:
            try:
                output, said = (it.decode(errors="replace") for it in process.communicate(data, 60))
            except subprocess.TimeoutExpired:
                raise Dropped(f"{arguments} did not end") from None
        self.note("command", arguments, f"exit {process.returncode}", said or output)
        return process.returncode, output, said

    def run(self, *arguments: object, data: bytes = b"") -> str:
        code, output, said = self.command(*arguments, data=data)
        if code:
            raise Dropped(f"{arguments} ended with {code}: {said}")
        return output

    def lines(self, *arguments: object) -> list[Any]:
        return [json.loads(it) for it in self.run(*arguments, "--json").split("\n")[:-1]]

    def exits(self, promises: list[int], right: int | str, *arguments: object) -> None:
        """`right` is its exit code, or some words of its refusal."""
        code, _, said = self.command(*arguments, data=b"piped")
        is_right = code == right if isinstance(right, int) else bool(code) and right in said
        if not is_right and code == 1 and not self.is_quiet:
            raise Dropped
        what = " ".join(map(str, arguments)).replace(self.bucket, "BUCKET")
        self.expect(promises, what, right if is_right else (code, said), right)

    def names(self, prefix: str = "") -> list[str]:
        return [it["name"] for it in self.lines("ls", "-r", self.url(prefix))]

    def versions(self, prefix: str = "") -> list[int]:
        """Those of markers too."""
        listed = self.lines("ls", "-r", "--versions", "--markers", self.url(prefix))
        return [it["version"] for it in listed]

    def metadata(self, name: str) -> tuple[str, dict[str, str]]:
        [it] = self.lines("stat", self.url(name))
        return it.get("content_type", ""), it.get("attributes", {})

    # The native protocol

    @contextlib.asynccontextmanager
    async def link(self, gateway: str | None = None) -> AsyncIterator[Any]:
        address = self.scene["gateways"][gateway or random.choice(list(self.scene["gateways"]))]
        with contextlib.closing(await Connection.dial(address, self.scene["ca"], self.token)) as it:
            yield it

    def send(self, op: str, request: Any, data: bytes = b"", via: str | None = None) -> Any:
        """Gives the answer's bytes, or the code of a lasting error."""

        async def attempt() -> Any:
            async with asyncio.timeout(10), self.link(via) as link:
                if op in ("put", "get"):
                    return await (link.put(request, data) if op == "put" else link.get(request))
                return await (link.page if op in PAGED else link.call)(op, request)

        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            try:
                self.note("native", (op, request), "OK", answer := asyncio.run(attempt()))
                return answer
            except TimeoutError:
                self.note("native", (op, request), "Timeout", "")
            except Error as error:
                self.note("native", (op, request), error.code, error.why)
                if error.code == "StorageFull" and "quota" not in error.why:
                    break
                if error.definite and error.code not in PASSING:
                    return error.code
            time.sleep(0.3)
        raise Dropped(f"a {op} got no lasting answer")

    def call(self, op: str, name: str, more: Any = None, data: bytes = b"") -> Any:
        request = {1: self.bucket, 2: name, 3: new_key() if op in KEYED else None} | (more or {})
        return self.send(op, {1: request} if op == "list_versions" else request, data)

    def code(self, op: str, name: str, more: Any = None, data: bytes = b"") -> str:
        return answer if isinstance(answer := self.call(op, name, more, data), str) else "OK"

    def must(self, op: str, name: str, more: Any = None, data: bytes = b"") -> Any:
        if isinstance(answer := self.call(op, name, more, data), str):
            raise Dropped(f"a {op} of {name} got {answer}")
        return answer

    def put(self, name: str, data: bytes, more: Any = None) -> int:
        return int(info(self.must("put", name, more, data))["version"])

    def get(self, name: str, version_id: int | None = None) -> Any:
        return self.call("get", name, {7: version_id})

    def changes(self, start: dict[int, Any]) -> list[tuple[str, str, int]]:
        page = self.must("watch", "", start)
        entries = (decode(it) for number, it in fields(page) if number == 1)
        found = [(it[1].decode(), "delete" if it.get(2) else "put", it[3]) for it in entries]
        return found + (self.changes({3: decode(page)[2]}) if decode(page).get(3) else [])

    # HTTP

    def heard(self, sent: object, answer: Any) -> Any:
        self.note("s3", sent, answer.status, answer.data)
        if answer.status >= 500 and answer.status != 501 and not self.is_quiet:
            raise Dropped
        if answer.status == 200 and answer.data.rstrip().endswith(b"</Error>"):
            raise Dropped(f"{sent} got {answer.data}")
        return answer

    def s3(self, method: str, target: str = "", data: bytes | str = b"", **headers: str) -> Any:
        name, _, query = target.partition("?")
        headers = {key.replace("_", "-"): it for key, it in headers.items()}
        if body := data.encode() if isinstance(data, str) else data:
            headers["content-md5"] = base64.b64encode(hashlib.md5(body).digest()).decode()
        pairs = dict(urllib.parse.parse_qsl(query, keep_blank_values=True))
        call = {"limit": 45, "bucket": self.bucket}
        try:
            answer = S3(self.scene).exchange(call, method, name, pairs, body, headers)
        except Error as error:
            raise Dropped(f"{method} {target}: {error}") from None
        if not answer.is_whole:
            raise Dropped(f"{method} {target} was cut short")
        return self.heard((method, target, headers), answer)

    def s3_must(self, method: str, target: str = "", data: bytes | str = b"", **more: str) -> Any:
        if (answer := self.s3(method, target, data, **more)).status >= 300:
            raise Dropped(f"{method} {target} got {answer.status} {answer.data}")
        return answer

    def front(self) -> str:
        return f"http://{random.choice(list(self.scene['fronts'].values()))}"

    def presign(self, name: str, *options: str) -> str:
        return self.run("presign", self.url(name), f"--endpoint={self.front()}", *options).strip()

    def fetch(self, method: str, url: str, data: Any = None, **headers: str) -> Any:
        """Asks with no keys but those in the URL."""
        host = urllib.parse.urlsplit(url).netloc
        headers = {key.replace("_", "-"): it for key, it in headers.items()}
        with contextlib.closing(http.client.HTTPConnection(host, timeout=45)) as connection:
            try:
                connection.request(method, url.partition(host)[2], data, headers)
                answer: Any = connection.getresponse()
                answer.data = answer.read()
            except (OSError, http.client.HTTPException) as error:
                raise Dropped(f"{method} by a URL: {error!r}") from None
        return self.heard((method, url[-60:], headers), answer)

    def unsigned(self, method: str, target: str = "", **headers: str) -> int:
        return int(self.fetch(method, f"{self.front()}/{self.bucket}/{target}", **headers).status)
