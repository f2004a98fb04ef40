"""Times calls of the Python clients. bench/compare/interfaces.py describes its job."""

import asyncio
import json
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import IO

import fsspec
import keelhaul

PIECE_BYTES = 1 << 20


class Job:
    call: str
    bucket: str
    prefix: str
    data: str
    size: int
    stride: int
    streams: int
    objects: int
    calls: int

    def __init__(self, text: str):
        vars(self).update(json.loads(text))
        self._bytes = Path(self.data).read_bytes()
        numbers = (it % self.objects for it in range(self.calls))
        # Each call's name, and where its body starts. The streams share it.
        self.work = iter([(f"{self.prefix}/{it}", it * self.stride) for it in numbers])

    def body(self, start: int) -> bytes:
        return self._bytes[start : start + self.size]

    def check(self, piece: bytes, at: int) -> int:
        assert self._bytes.startswith(piece, at), "wrong bytes"
        return len(piece)


def in_threads(
    job: Job,
    put: Callable[[str, bytes], object],
    get: Callable[[str], bytes],
    reader: Callable[[str], IO[bytes]],
) -> float:
    def stream(_: int) -> None:
        for name, start in job.work:
            if job.call == "put":
                put(name, job.body(start))
            elif job.call == "get":
                assert job.check(get(name), start) == job.size
            else:
                with reader(name) as file:
                    at = start
                    while piece := file.read(PIECE_BYTES):
                        at += job.check(piece, at)
                assert at == start + job.size

    time.sleep(0.2)
    began = time.perf_counter()
    with ThreadPoolExecutor(job.streams) as pool:
        list(pool.map(stream, range(job.streams)))
    return time.perf_counter() - began


def blocking(job: Job) -> float:
    client = keelhaul.Client()
    client.list_buckets()
    calls = client.put, client.get, client.reader
    return in_threads(job, *(partial(it, job.bucket) for it in calls))


def through_fsspec(job: Job) -> float:
    fs = fsspec.filesystem("kh")
    fs.ls("")
    return in_threads(
        job,
        lambda name, body: fs.pipe_file(f"{job.bucket}/{name}", body),
        lambda name: fs.cat_file(f"{job.bucket}/{name}"),
        lambda name: fs.open(f"{job.bucket}/{name}"),
    )


async def in_tasks(job: Job) -> float:
    async def stream() -> None:
        for name, start in job.work:
            if job.call == "put":
                await client.put(job.bucket, name, job.body(start))
            elif job.call == "get":
                assert job.check(await client.get(job.bucket, name), start) == job.size
            else:
                async with client.reader(job.bucket, name) as reader:
                    at = start
                    while piece := await reader.read(PIECE_BYTES):
                        at += job.check(piece, at)
                assert at == start + job.size

    client = keelhaul.AsyncClient()
    await client.list_buckets()
    await asyncio.sleep(0.2)
    began = time.perf_counter()
    await asyncio.gather(*(stream() for _ in range(job.streams)))
    return time.perf_counter() - began


WAYS = {
    "blocking": blocking,
    "asyncio": lambda job: asyncio.run(in_tasks(job)),
    "fsspec": through_fsspec,
}

if __name__ == "__main__":
    print(WAYS[sys.argv[1]](Job(sys.argv[2])))
