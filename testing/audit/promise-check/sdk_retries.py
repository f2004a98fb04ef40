"""Errands that retry as AWS's SDKs do, with no key of their own: after a loss, or a lost answer."""

import asyncio
import contextlib
import os
import random
import re
import time
from typing import Any

from buckets import Bucket
from clients import S3
from content import body
from errands import Dropped
from wire import Error

ATTEMPTS, COUNTERS, ADDITIONS, RETAINED_S = 60, 3, 5, 14


async def call(
    bucket: Bucket, method: str, name: str, query: Any = None, data: bytes = b"", **headers: str
) -> Any:
    """Half of all first attempts are left after some milliseconds, or have their answers ignored."""
    headers = {key.replace("_", "-"): it for key, it in headers.items()}
    headers["amz-sdk-invocation-id"] = os.urandom(16).hex()
    for attempt in range(1, ATTEMPTS):
        is_lost = attempt == 1 and random.random() < 0.5
        limit = random.choice([0.002, 0.01, 5]) if is_lost else 45
        marked = headers | {"amz-sdk-request": f"attempt={attempt}"}
        with contextlib.suppress(Dropped, Error):
            answer = await bucket.http(method, name, query, data, marked, limit=limit)
            # A long write is answered with 200 before its outcome is known.
            if not is_lost and not (answer.status == 200 and b"<Error>" in answer.data):
                return answer
        if not bucket.load.is_running:
            break
        await asyncio.sleep(min(0.02 * attempt, 0.4))
    raise Dropped


async def upload_in_parts(bucket: Bucket, data: bytes) -> Any:
    upload = {"uploadId": S3.field(await call(bucket, "POST", "a", {"uploads": ""}), "UploadId")}
    for it in (b"replaced", data):
        if (part := await call(bucket, "PUT", "a", upload | {"partNumber": 1}, it)).status != 200:
            return part
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{part.headers['etag']}</ETag></Part>"
    xml = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
    return await call(bucket, "POST", "a", upload, xml.encode())


async def write_in_every_way(load: Any) -> None:
    """Each write must add just one version."""
    bucket = Bucket(load, "sdk")
    made: list[tuple[str, bytes | None]] = []

    async def write(op: str) -> tuple[Any, bytes | None]:
        data = body(next(load.ids), random.choice([0, 900, 70_000]))
        if op == "delete":
            return await call(bucket, "DELETE", "a"), None
        if op == "completion":
            return await upload_in_parts(bucket, data), data
        if op == "copy" and (old := [it for it in made[:-1] if it[1] is not None]):
            version, copied = random.choice(old)
            source = f"{bucket.name}/a?versionId={version}"
            return await call(bucket, "PUT", "a", x_amz_copy_source=source), copied
        return await call(bucket, "PUT", "a", None, data), data

    with contextlib.suppress(Dropped, Error):
        await bucket.make("--keep-old=1d")
        for op in random.choices(["put", "delete", "completion", "copy"], k=12):
            answer, data = await write(op)
            load.claim([4, 13, 370], answer.status < 300, f"an SDK's {op} got {answer.data}")
            if answer.status >= 300:
                return
            made.append((answer.headers["x-amz-version-id"], data))
        await asyncio.sleep(2)
        listed = (await call(bucket, "GET", "", {"versions": ""})).data.decode()
        found, right = re.findall("<VersionId>(.*?)<", listed)[::-1], [it for it, _ in made]
        load.claim([3, 13, 370], found == right, f"an SDK's writes made {found}, and not {right}")
        for version, data in (it for it in made if it[1] is not None):
            read = await call(bucket, "GET", "a", {"versionId": version})
            load.claim([150, 370], read.data == data, "an SDK's version has other bytes")


async def share_a_counter(load: Any) -> None:
    """An addition that is saved, but is told that its condition failed, would be made twice."""
    bucket = Bucket(load, "counter")

    async def add() -> bool:
        left = ADDITIONS
        with contextlib.suppress(Dropped):
            while left:
                old = await call(bucket, "GET", "n")
                new, etag = b"%d" % (int(old.data) + 1), old.headers["etag"]
                left -= (await call(bucket, "PUT", "n", None, new, if_match=etag)).status == 200
        return not left

    with contextlib.suppress(Dropped, Error):
        await bucket.make()
        await bucket.must("put", "n", None, b"0")
        if all(await asyncio.gather(*(add() for _ in range(COUNTERS)))):
            found, right = int(await bucket.must("get", "n")), COUNTERS * ADDITIONS
            load.claim([3, 4, 48, 108, 110], found == right, f"a counter is {found}, not {right}")


async def outlast_a_retention(load: Any) -> None:
    """Nothing removes the version before its date, though the bucket would soon let it go."""
    bucket = Bucket(load, "retained")
    lock = "<ObjectLockEnabled>Enabled</ObjectLockEnabled>"
    xml = f"<ObjectLockConfiguration>{lock}</ObjectLockConfiguration>".encode()
    with contextlib.suppress(Dropped, Error):
        await bucket.make("--keep-old=2s")
        await call(bucket, "PUT", "", {"object-lock": ""}, xml)
        end = int(time.time()) + RETAINED_S
        retention = {
            "x-amz-object-lock-mode": "COMPLIANCE",
            "x-amz-object-lock-retain-until-date": time.strftime("%FT%TZ", time.gmtime(end)),
        }
        put = await call(bucket, "PUT", "a", None, b"kept", **retention)
        version = {"versionId": put.headers["x-amz-version-id"]}
        while put.status == 200 and time.time() < end:
            with contextlib.suppress(Dropped, Error):
                await bucket.http("DELETE", "a", random.choice([None, version]))
            is_kept = (await call(bucket, "GET", "a", version)).data == b"kept"
            load.claim(
                [155, 220, 221, 366], is_kept or time.time() >= end, "a retention is cut short"
            )
            await asyncio.sleep(0.4)
