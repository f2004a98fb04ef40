"""Bulk speed beside the Rust client's, in alternating rounds on one cluster. See README.md."""

import argparse
import asyncio
import os
import statistics
import subprocess
import time
from collections import defaultdict
from contextlib import contextmanager, suppress

import keelhaul

MIB = 1 << 20
BUCKET = "python-bench"
WAYS = ["put", "write", "get", "read"]


@contextmanager
def timed(speeds, way, size):
    start = time.perf_counter()
    yield
    speeds[way].append(size / 1e6 / (time.perf_counter() - start))


def rust(speeds, program, mib):
    for line in subprocess.check_output([program, BUCKET, str(mib)], text=True).splitlines():
        way, speed = line.split()
        speeds[way].append(float(speed))


def blocking(speeds, whole):
    client, piece = keelhaul.Client(), whole[:MIB]
    client.list_buckets()
    with timed(speeds, "put", len(whole)):
        client.put(BUCKET, "bulk", whole)
    with timed(speeds, "write", len(whole)), client.writer(BUCKET, "bulk") as writer:
        for _ in range(len(whole) // MIB):
            writer.write(piece)
    with timed(speeds, "get", len(whole)):
        got = client.get(BUCKET, "bulk")
    assert got == whole
    with timed(speeds, "read", len(whole)), client.reader(BUCKET, "bulk") as reader:
        while reader.read(MIB):
            pass


async def asynchronous(speeds, whole):
    client, piece = keelhaul.AsyncClient(), whole[:MIB]
    await client.list_buckets()
    with timed(speeds, "put", len(whole)):
        await client.put(BUCKET, "bulk", whole)
    with timed(speeds, "write", len(whole)):
        async with client.writer(BUCKET, "bulk") as writer:
            for _ in range(len(whole) // MIB):
                await writer.write(piece)
    with timed(speeds, "get", len(whole)):
        got = await client.get(BUCKET, "bulk")
    assert got == whole
    with timed(speeds, "read", len(whole)):
        async for _ in await client.reader(BUCKET, "bulk"):
            pass


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rust", help="keelhaul-client's example `bulk`, built for release")
    parser.add_argument("--mib", type=int, default=512)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()

    whole = os.urandom(MIB) * options.mib
    with suppress(FileExistsError):
        keelhaul.Client().create_bucket(BUCKET)
    speeds = {name: defaultdict(list) for name in ["Rust", "Python", "asyncio"]}
    for _ in range(options.rounds):
        rust(speeds["Rust"], options.rust, options.mib)
        blocking(speeds["Python"], whole)
        asyncio.run(asynchronous(speeds["asyncio"], whole))
    keelhaul.Client().delete(BUCKET, "bulk")

    print("| MB/s: median (range) |", " | ".join(WAYS), "|\n|---|---|---|---|---|")
    for name, runs in speeds.items():
        cells = (
            f"{statistics.median(runs[way]):.0f} ({min(runs[way]):.0f}-{max(runs[way]):.0f})"
            for way in WAYS
        )
        print(f"| {name} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
