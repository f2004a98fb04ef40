"""Three ways to make one attempt at a call: the native protocol, an S3 front, and the `keelhaul` command.

Each fills in `call`, the line of the record, as it goes, and raises `Error` unless it succeeds. A writer sets
`call["sent"]` once the write may take effect.
"""

import asyncio
import base64
import collections
import contextlib
import hashlib
import hmac
import http.client
import json
import os
import random
import re
import time
import urllib.parse
from typing import ClassVar

from content import body
from wire import BLOCK, NOTE, Connection, Error, Fixed, crc64, decode, encode, fields, info, new_key

CONDITIONS = {"absent": 1, "present": 2, "version": 3, "not_version": 4, "absent_since": 6}


def delivered(call, data, start=0):
    call |= {"from": start, "bytes": len(data), "sha": hashlib.sha1(data).hexdigest()[:16]}


def http_range(wanted):
    kind, a, b = wanted
    return {"bounded": f"{a}-{b - 1}", "from": f"{a}-", "suffix": f"-{a}"}[kind]


class Native:
    def __init__(self, scene):
        self.scene, self.links, self.dials = scene, {}, collections.defaultdict(asyncio.Lock)

    async def dial(self, gateway, label="", token="token"):
        return await Connection.dial(
            self.scene["gateways"][gateway], self.scene["ca"], self.scene[token], label
        )

    async def link(self, call, label="", token="token"):
        place = (call.setdefault("via", random.choice(list(self.scene["gateways"]))), label, token)
        async with self.dials[place]:
            link = self.links.get(place)
            if link and time.monotonic() - link.heard > 20:
                link.close()
            if not (link and link.is_usable):
                link = self.links[place] = await self.dial(*place)
        return link

    async def write(self, write, call, link=None, midway=None):
        link = link or await self.link(
            call, write.label, "reader" if write.how == "forbidden" else "token"
        )
        condition = write.cond and {CONDITIONS[write.cond[0]]: write.cond[1]}
        request, time_left = (
            {1: self.scene["bucket"], 2: write.name, 3: write.key, 4: condition},
            call.get("time_left_ms"),
        )
        if write.op == "delete":
            call["sent"] = True
            return {"version": decode(await link.call("delete", request, time_left)).get(1)}
        if write.op == "copy":
            call["sent"] = True
            return info(
                await link.call("copy", request | {6: self.scene["bucket"], 7: write.source})
            )
        data = body(write.content, write.size)
        call["crc"] = crc64(data)
        # O-66: a put can repeat a completion.
        if write.how in ("parts", "parts-and-abort") and not (
            write.result and random.random() < 0.5
        ):
            return await self.write_parts(write, call, link, data, condition)
        resumes = (
            write.attempts > 1
            and not write.doomed
            and (write.how in ("resumed", "live") or random.random() < 0.3)
        )
        declared = (
            write.size + 1 if write.how == "too-short" else write.size if write.id % 3 else None
        )
        request |= {6: declared, 7: Fixed(salt := random.getrandbits(64)), 8: resumes or None}
        request[10] = Fixed(write.id) if write.how == "live" else None
        async with link.open("put", request, 0, None if midway else time_left) as stream:
            at = 0
            if resumes:
                await stream.until(lambda: stream.head is not None)
                saved, salt = decode(stream.head.get(1, b"")), stream.head.get(2, 0)
                call["resumed_at"] = at = saved.get(1, 0)
                if saved.get(2, 0) != crc64(data[:at]):
                    raise Error("WrongPrefix", f"of {at} bytes", definite=True)
            half = max(at, write.size // 2 // BLOCK * BLOCK)
            await stream.send(data, salt, at, half)
            if write.how == "resumed" and write.attempts == 1:
                link.frame(NOTE, stream.number, encode({1: half}))
                await stream.until(lambda: (stream.note or {}).get(1, 0) >= half)
                raise Error("Abandoned", definite=True)
            if midway:
                await midway()
            await stream.send(data, salt, half, write.size, spoil=write.how == "bad-block")
            if write.how in ("cancelled", "hung-up"):
                await asyncio.sleep(random.random() / 20)
                if write.how == "hung-up":
                    link.close()
                raise Error("Abandoned", definite=True)
            call["sent"] = stream.closed is None
            stream.end({1: write.size, 2: Fixed(call["crc"] ^ (write.how == "bad-checksum"))})
            return info(await stream.answer())

    async def write_parts(self, write, call, link, data, condition):
        place = {1: self.scene["bucket"], 2: write.name}
        async with write.preparing:
            if not write.upload:
                upload, cut = (
                    decode(await link.call("create_multipart", place | {3: new_key()}))[1],
                    write.size // 3,
                )
                for number, part in [
                    (1, b"replaced"),
                    (3, b"unused"),
                    (7, data[cut:]),
                    (1, data[:cut]),
                ]:
                    await link.put(place | {3: new_key(), 15: {1: upload, 2: number}}, part)
                write.upload = upload
        call["sent"] = True
        whole = {1: write.size, 2: Fixed(call["crc"])}
        completion = link.call(
            "complete", place | {3: write.upload, 4: write.key, 5: condition, 7: b"\x82", 8: whole}
        )
        if write.how == "parts" or write.attempts > 1:
            return info(await completion)

        async def abort():
            await asyncio.sleep(random.random() / 200)
            await (await self.link({})).call("abort", place | {3: write.upload, 4: new_key()})
            call["abort"] = "OK"

        answer, aborted = await asyncio.gather(completion, abort(), return_exceptions=True)
        call.setdefault("abort", getattr(aborted, "code", None))
        if isinstance(answer, BaseException):
            raise answer
        return info(answer)

    async def read(self, call, link=None, midway=None):
        link, request = link or await self.link(call), {1: self.scene["bucket"], 2: call["name"]}
        if call["op"] == "head":
            return call.update(info(await link.call("head", request, call.get("time_left_ms"))))
        if call.get("how") == "follow":  # Its bytes count as read only if it ends well.
            async with link.open("follow", request, 16) as stream:
                await stream.until(lambda: stream.head is not None)
                data = b"".join([block async for block in stream.body(stream.head.get(2, 0))])
                call |= info(await stream.answer())
                return delivered(call, data)
        kind, a, b = call.get("range") or (None, 0, 0)
        request[3] = {"bounded": {1: {1: a, 2: b}}, "from": {2: a}, "suffix": {3: a}, None: None}[
            kind
        ]
        async with link.open(
            "get", request | {5: call.get("pinned"), 6: call.get("wait_ms")}, 16
        ) as stream:
            await stream.until(lambda: stream.head is not None)
            start, end, at, salt = (stream.head.get(it, 0) for it in (2, 3, 4, 5))
            call |= info(stream.head[1])
            data = bytearray()
            try:
                async for block in stream.body(salt, at):
                    data += block[max(0, start - at) : max(0, end - at)]
                    at += len(block)
                    if midway:
                        await midway(len(data))
            finally:
                delivered(call, data, start)

    async def list(self, call):
        link, cursor, limit, entries = (
            await self.link(call),
            b"",
            random.choice([0, 0, 3]) * bool(call["prefix"]),
            [],
        )
        while True:
            page = list(
                fields(
                    await link.page(
                        "list", {1: self.scene["bucket"], 2: call["prefix"], 5: limit, 6: cursor}
                    )
                )
            )
            for entry in (decode(it) for number, it in page if number == 1):
                entries.append(
                    [entry[1].decode(), info(entry[2])["version"], info(entry[2])["size"]]
                )
            if not (cursor := dict(page).get(2)):
                break
        call["entries"] = entries


class S3:
    def __init__(self, scene):
        self.scene = scene

    def exchange(self, call, method, name, query=None, data=b"", headers=None):
        """Gives the answer, with its `data`, and `is_whole` if none of that was missing."""
        host = self.scene["fronts"][
            call.setdefault("via", random.choice(list(self.scene["fronts"])))
        ]
        path, now = (
            f"/{call.get('bucket', self.scene['bucket'])}/{urllib.parse.quote(name)}",
            time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()),
        )
        query = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        headers = {"host": host, "x-amz-date": now, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"} | (
            headers or {}
        )
        names, scope = ";".join(sorted(headers)), f"{now[:8]}/us-east-1/s3/aws4_request"
        lines = "".join(f"{it}:{' '.join(headers[it].split())}\n" for it in sorted(headers))
        text = hashlib.sha256(
            "\n".join([method, path, query, lines, names, headers["x-amz-content-sha256"]]).encode()
        )
        key = f"AWS4{self.scene['secret_key']}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{text.hexdigest()}"]:
            key = hmac.digest(key, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.scene['access_key']}/{scope}, "
            f"SignedHeaders={names}, Signature={key.hex()}"
        )
        if not call.get("is_signed", True):
            headers = {"host": host}
        with contextlib.closing(
            http.client.HTTPConnection(host, timeout=call["limit"])
        ) as connection:
            try:
                connection.request(method, f"{path}?{query}".removesuffix("?"), data, headers)
                if call.get("how") == "hung-up":
                    raise Error("Abandoned", definite=True)
                answer = connection.getresponse()
                try:
                    answer.data, answer.is_whole = answer.read(), True
                except http.client.IncompleteRead as short:
                    answer.data, answer.is_whole = short.partial, False
            except TimeoutError:
                raise Error("Timeout") from None
            except (OSError, http.client.HTTPException) as error:
                raise Error("Lost", repr(error)) from None
        return answer

    def request(self, call, method, name, query=None, data=b"", headers=None):
        """An exchange that raises `Error` unless it succeeds."""
        answer = self.exchange(call, method, name, query, data, headers)
        if answer.status >= 300 or method != "GET" and b"<Error>" in answer.data:
            code = call["status"] = f"{answer.status} {self.field(answer, 'Code')}".strip()
            known = {
                "404": "NotFound",
                "404 NoSuchKey": "NotFound",
                "412 PreconditionFailed": "ConditionFailed",
                "416 InvalidRange": "BadRange",
                "400 IdempotencyParameterMismatch": "KeyReused",
            }
            raise Error(
                known.get(code, code),
                self.field(answer, "Message"),
                answer.status // 100 == 4 or answer.status == 501,
            )
        return answer

    @staticmethod
    def field(answer, name):
        found = re.search(f"<{name}>(.*?)</{name}>", answer.data.decode(errors="replace"))
        return found[1].replace("&quot;", '"').replace("&#34;", '"') if found else ""

    async def write(self, write, call):
        try:
            async with (
                write.preparing
                if write.how.startswith("parts") and not write.upload
                else contextlib.nullcontext()
            ):
                return await asyncio.to_thread(self.write_now, write, call)
        except Error as error:
            # S3 says that an If-Match has found no object with a 404.
            raise (
                Error("ConditionFailed", definite=True)
                if error.code == "NotFound" and write.cond
                else error
            ) from None

    def write_now(self, write, call):
        key = {"idempotency-key": write.key[1].hex()} if write.key else {}
        condition = write.cond and (
            {"if-none-match": "*"} if write.cond[0] == "absent" else {"if-match": write.cond[2]}
        )
        headers = key | (condition or {})
        if write.op == "delete":
            call["sent"] = True
            self.request(call, "DELETE", write.name, headers=headers)
            return {}
        data = body(write.content, write.size)
        call["crc"] = crc64(data)
        if write.how.startswith("parts"):
            at_first = write.how == "parts-with-an-early-condition"
            if not write.upload:
                created = self.request(
                    call, "POST", write.name, {"uploads": ""}, headers=condition if at_first else {}
                )
                upload, parts = self.field(created, "UploadId"), ""
                for number, at in enumerate(range(0, write.size, 5 << 20), 1):
                    del call["via"]
                    query = {"uploadId": upload, "partNumber": number}
                    etag = self.request(
                        call, "PUT", write.name, query, data[at : at + (5 << 20)]
                    ).headers["etag"]
                    parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
                write.upload = (
                    upload,
                    f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(),
                )
            call["sent"], (upload, parts) = True, write.upload
            answer = self.request(
                call, "POST", write.name, {"uploadId": upload}, parts, {} if at_first else condition
            )
            if not self.field(answer, "ETag"):
                raise Error("Lost", "the answer was cut short")
            return {"etag": self.field(answer, "ETag")}
        call["sent"] = True
        if write.how == "copied":
            headers["x-amz-copy-source"] = urllib.parse.quote(
                f"{self.scene['bucket']}/{write.source}"
            )
            return {
                "etag": self.field(self.request(call, "PUT", write.name, headers=headers), "ETag")
            }
        headers |= {
            "hung-up": {"content-length": str(write.size + 1)},
            "bad-md5": {"content-md5": base64.b64encode(hashlib.md5(b"other").digest()).decode()},
            "bad-sha256": {"x-amz-content-sha256": hashlib.sha256(b"other").hexdigest()},
        }.get(write.how, {})
        return {"etag": self.request(call, "PUT", write.name, None, data, headers).headers["etag"]}

    async def read(self, call):
        headers = {"range": f"bytes={http_range(call['range'])}"} if call.get("range") else {}
        answer = await asyncio.to_thread(
            self.request, call, call["op"].upper(), call["name"], headers=headers
        )
        span = re.match(r"bytes (\d+)-\d+/(\d+)", answer.headers.get("content-range", ""))
        call["size"] = int(span[2] if span else answer.headers["content-length"])
        if call["op"] == "get":
            delivered(call, answer.data, int(span[1]) if span else 0)
        if not answer.is_whole:
            raise Error("CutShort")

    async def list(self, call):
        query = {"list-type": 2, "prefix": call["prefix"], "encoding-type": "url"}
        answer = await asyncio.to_thread(self.request, call, "GET", "", query)
        if self.field(answer, "IsTruncated") != "false" or not answer.is_whole:
            raise Error("CutShort")
        entries = re.findall(
            "<Contents>.*?<Key>(.*?)</Key>.*?<Size>(.*?)</Size>", answer.data.decode()
        )
        call["entries"] = [
            [urllib.parse.unquote_plus(name), None, int(size)] for name, size in entries
        ]


class Command:
    """The project's own Rust library, with all its retries, behind its command line."""

    SAYINGS: ClassVar = {
        "the outcome is unknown": "OutcomeUnknown",
        "condition failed": "ConditionFailed",
        "object not found": "NotFound",
        "idempotency key": "KeyReused",
        "range": "BadRange",
    }

    def __init__(self, scene):
        self.scene = scene

    async def run(self, call, *arguments, data=b""):
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], asyncio.subprocess.PIPE)
        process = await asyncio.create_subprocess_exec(
            self.scene["program"],
            *map(str, arguments),
            "--config",
            self.scene["config"],
            **pipes,
            env=os.environ | {"TOKIO_WORKER_THREADS": "2"},
        )
        try:
            output, said = await process.communicate(data)
        finally:
            if process.returncode is None:
                process.kill()
        if arguments[0] == "cat":
            delivered(call, output, None)
        if process.returncode:
            said, call["exit"] = (
                said.decode(errors="replace").strip().split("\n")[-1],
                process.returncode,
            )
            code = next((code for saying, code in self.SAYINGS.items() if saying in said), "Failed")
            raise Error(code, said[-200:], code != "OutcomeUnknown")
        return output

    @staticmethod
    def info(output):
        it = json.loads(output)
        return {"version": it["version"], "size": it["size"], "crc": int(it["checksum"], 16)}

    async def write(self, write, call):
        options, url = (
            [f"--idempotency-key={write.key[1].hex()}"] if write.key else [],
            f"kh://{self.scene['bucket']}/{write.name}",
        )
        if write.cond:
            options.append(
                "--if-absent" if write.cond[0] == "absent" else f"--if-version={write.cond[1]}"
            )
        call["sent"] = True
        if write.op == "delete":
            try:
                await self.run(call, "rm", url, *options)
            except Error as error:
                if error.code != "NotFound":
                    raise
                return {"version": None}
            return {"removed": True}
        if write.op == "copy":
            return self.info(
                await self.run(
                    call,
                    "cp",
                    f"kh://{self.scene['bucket']}/{write.source}",
                    url,
                    "--json",
                    *options,
                )
            )
        data = body(write.content, write.size)
        call["crc"] = crc64(data)
        if write.how == "file":
            with self.file() as path:
                path.write_bytes(data)
                return self.info(await self.run(call, "cp", path, url, "--json", *options))
        options += [f"--size={write.size + 1}"] * (write.how == "too-short")
        options += ["--live"] * (write.how == "live")
        return self.info(await self.run(call, "cp", "-", url, "--json", *options, data=data))

    async def put_file(self, bucket, name, path):
        await self.run({}, "cp", path, f"kh://{bucket}/{name}")

    @contextlib.contextmanager
    def file(self):
        path = self.scene["scratch"] / os.urandom(8).hex()
        try:
            yield path
        finally:
            path.unlink(missing_ok=True)

    async def read(self, call):
        url = f"kh://{self.scene['bucket']}/{call['name']}"
        if call["op"] == "head":
            return call.update(self.info(await self.run(call, "stat", url, "--json")))
        if call.get("range"):
            return await self.run(call, "cat", url, f"--range={http_range(call['range'])}")
        with self.file() as path:
            try:
                call |= self.info(await self.run(call, "cp", url, path, "--json"))
            except Error as error:
                raise Error("PartialFile") if path.exists() else error from None
            delivered(call, path.read_bytes())
