"""One call of the Python or the Go library, with all its retries, as in clients.py.

Their clients live as long as the run, so what they remember of gateways and keys is tried too.
"""

import asyncio
import base64
import contextlib
import importlib
import io
import json
import os
import sys

from clients import delivered
from content import body
from wire import Error, crc64


class JobFailed(Exception):
    """What an application raises in the middle of an upload."""


def fail():
    raise JobFailed


class Python:
    def __init__(self, scene):
        sys.path.append(str(scene["python"]))
        self.library, self.bucket = importlib.import_module("keelhaul"), scene["bucket"]
        self.client = self.library.AsyncClient(scene["config"])
        self.blocking, self.scratch = self.library.Client(scene["config"]), scene["scratch"]

    @contextlib.contextmanager
    def errors(self):
        try:
            yield
        except JobFailed:
            raise Error("Abandoned", definite=True) from None
        except self.library.Error as error:
            is_definite = not isinstance(error, self.library.OutcomeUnknown)
            raise Error(error.kind, str(error)[:200], is_definite) from None

    @staticmethod
    def info(it):
        return {"version": it.version, "size": it.size, "crc": it.checksum}

    async def write(self, write, call):
        at, options = (
            (self.bucket, write.name),
            {"idempotency_key": write.key and write.key[1].hex()},
        )
        if write.cond:
            options |= (
                {"if_absent": True} if write.cond[0] == "absent" else {"if_version": write.cond[1]}
            )
        call["sent"] = write.how not in ("raises", "raises-in-a-stack")
        with self.errors():
            if write.op == "delete":
                return {"version": await self.client.delete(*at, **options)}
            if write.op == "copy":
                return self.info(await self.client.copy(self.bucket, write.source, *at, **options))
            data = body(write.content, write.size)
            call["crc"] = crc64(data)
            return self.info(await self.put(write.how, at, data, options))

    async def put(self, how, at, data, options):
        if how == "raises-in-a-stack":
            return await asyncio.to_thread(self.fail_behind_a_wrapper, at, data, options)
        if how in ("writer", "raises", "live"):
            async with self.client.writer(*at, **options, live=how == "live") as writer:
                await writer.write(data)
                if how == "raises":
                    raise JobFailed
            return writer.written
        if how != "file":
            return await self.client.put(*at, data, **options)
        (path := self.scratch / os.urandom(8).hex()).write_bytes(data)
        try:
            return await self.client.put_file(*at, path, **options)
        finally:
            path.unlink()

    async def put_file(self, bucket, name, path):
        with self.errors():
            await self.client.put_file(bucket, name, path)

    def fail_behind_a_wrapper(self, at, data, options):
        with contextlib.ExitStack() as stack:
            stack.enter_context(io.BufferedWriter(self.blocking.writer(*at, **options))).write(data)
            stack.callback(fail)

    async def read(self, call):
        at, call["range"], data = (self.bucket, call["name"]), None, bytearray()
        with self.errors():
            if call["op"] == "head":
                return call.update(self.info(await self.client.head(*at)))
            async with self.client.reader(*at) as reader:
                call |= self.info(reader.info)
                try:
                    async for piece in reader:
                        data += piece
                finally:
                    delivered(call, data)

    async def list(self, call):
        with self.errors():
            entries = [
                it async for it in self.client.list(self.bucket, call["prefix"], page_size=5)
            ]
        call["entries"] = [[it.name, it.info.version, it.info.size] for it in entries]


class Go:
    """Each puppet, from sdk/go/internal/puppet, is a client that makes one call at a time."""

    PUPPETS = 6

    def __init__(self, scene):
        self.scene, self.idle = scene, asyncio.Queue()
        for _ in range(self.PUPPETS):
            self.idle.put_nowait((None, None))

    async def exchange(self, puppet, authority, request):
        try:
            # A Go client reads the authority once, so the runbook has it restarted.
            if authority != (authority := self.scene["ca"].read_bytes()):
                if puppet:
                    puppet.stdin.close()
                pipes = dict.fromkeys(["stdin", "stdout"], asyncio.subprocess.PIPE)
                environment = os.environ | {"KEELHAUL_CONFIG": str(self.scene["config"])}
                puppet = await asyncio.create_subprocess_exec(
                    self.scene["go"], **pipes, env=environment, limit=1 << 27
                )
            puppet.stdin.write(
                json.dumps(request | {"Bucket": self.scene["bucket"]}).encode() + b"\n"
            )
            return json.loads(await puppet.stdout.readline())
        finally:
            self.idle.put_nowait((puppet, authority))

    async def ask(self, request):
        # A call that we stop waiting for goes on, so that the next one does not get its reply.
        reply = await asyncio.shield(self.exchange(*await self.idle.get(), request))
        if reply["status"] == "ok":
            return reply
        codes = {
            "unknown": "OutcomeUnknown",
            "not_found": "NotFound",
            "condition_failed": "ConditionFailed",
        }
        codes["wrong"] = "BucketNotFound" if "bucket" in reply["reason"].lower() else "KeyReused"
        raise Error(
            codes.get(reply["status"], "Failed"),
            reply["reason"][:200],
            reply["status"] != "unknown",
        )

    @staticmethod
    def info(reply):
        return {"version": reply["version"], "size": reply["size"], "crc": reply["checksum"]}

    async def write(self, write, call):
        request = {"Op": write.op, "Name": write.name, "Source": write.source}
        request["Key"] = write.key and write.key[1].hex()
        if write.cond:
            request |= {"Absent": True} if write.cond[0] == "absent" else {"Version": write.cond[1]}
        if write.op == "put":
            data = body(write.content, write.size)
            call["crc"], request["Body"] = crc64(data), base64.b64encode(data).decode()
            request["Op"] = {"writer": "stream", "raises": "broken", "shrinks": "shrinking"}.get(
                write.how, "put"
            )
            request["Live"] = write.how == "live"
        call["sent"] = True
        reply = await self.ask(request)
        return {"version": reply["version"] or None} if write.op == "delete" else self.info(reply)

    async def read(self, call):
        call |= {"op": "get", "range": None}
        reply = await self.ask({"Op": "get", "Name": call["name"]})
        call |= self.info(reply)
        delivered(call, base64.b64decode(reply["body"] or ""))
