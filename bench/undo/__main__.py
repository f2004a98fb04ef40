"""Times each interface on a cluster of its own, and prints a table. See docs/benchmarks/undo.md."""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from itertools import repeat
from pathlib import Path

import keelhaul

from .interfaces import S3, SMALL, CommandLine, Go, Interface, Python

CALLS = 200
PART_BYTES = 5 << 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/keelhaul"))
    parser.add_argument("--folder", help="where the cluster keeps its data")
    parser.add_argument("--objects", type=int, nargs="*", default=[100, 100_000])
    parser.add_argument("--versions", type=int, nargs="*", default=[50_000], help="of one name")
    parser.add_argument("--gigabytes", type=float, default=8, help="the large object; 0 for none")
    parser.add_argument("--parts", type=int, nargs="*", default=[4, 100])
    parser.add_argument("--only", nargs="+", default=["command", "python", "go", "s3"])
    args = parser.parse_args()
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir=args.folder)) + "/cluster"
        shell = CommandLine(args.binary)
        stack.callback(shell.run, "cluster", "down", folder)
        shell.run(
            "cluster", "up", folder, "--detach", "--gateways=2", "--storage=7", "--catalog-shards=2"
        )
        os.environ["KEELHAUL_CONFIG"] = f"{folder}/client.toml"
        python, s3 = Python(stack), S3(stack, args.binary)
        every: dict[str, Interface] = {
            "command": shell,
            "python": python,
            "go": Go(stack),
            "s3": s3,
        }
        chosen = [every[name] for name in args.only]
        print("| |", " | ".join(args.only), "|\n" + "|---" * (len(chosen) + 1) + "|")
        for count in args.objects:
            time_undo(python.client, shell, chosen, count)
        for count in args.versions:
            time_history(python.client, chosen, count)
        for count in args.parts:
            time_finish(python.client, chosen, count)
        if args.gigabytes:
            time_set(python.client, chosen, args.gigabytes)


def seconds(call: Callable[..., object], *arguments: object) -> float:
    start = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - start


def report(what: str, times: list[float]) -> None:
    cells = [f"{it:.1f} s" if it >= 1 else f"{it * 1000:.1f} ms" if it else "" for it in times]
    print(f"| {what} |", " | ".join(cells), "|", flush=True)


def time_undo(
    client: keelhaul.Client, shell: CommandLine, chosen: list[Interface], count: int
) -> None:
    removals, lists, undos = [], [], []
    for index, interface in enumerate(chosen):
        bucket, names = f"undo-{count}-{index}", [f"show/{n:07}.ts" for n in range(count)]
        client.create_bucket(bucket)
        client.keep_old(bucket, "1d")
        interface.put(bucket, "warm")
        asyncio.run(fill(bucket, names))
        since = datetime.now(UTC)
        removals.append(seconds(shell.run, "rm", "-r", f"kh://{bucket}/show/"))
        assert not list(client.list(bucket, "show/"))
        lists.append(seconds(interface.list, bucket, "show/"))
        undos.append(seconds(interface.undo, bucket, "show/", since))
        assert [it.name for it in client.list(bucket, "show/")] == names
        assert all(client.get(bucket, it) == body_of(it) for it in names[::97])
    report(f"`keelhaul rm -r` of {count:,} objects", removals)
    report("List their versions and markers", lists)
    report("Undo it", undos)


def time_history(client: keelhaul.Client, chosen: list[Interface], count: int) -> None:
    """A live playlist is replaced some 40,000 times a day."""
    bucket, name, undos = f"history-{count}", "index.m3u8", []
    client.create_bucket(bucket)
    client.keep_old(bucket, "1d")
    asyncio.run(fill(bucket, [name] * count))
    report(
        f"List {count:,} versions of one name", [seconds(it.list, bucket, name) for it in chosen]
    )
    for interface in chosen:
        good = client.put(bucket, name, b"good")
        client.put(bucket, name, b"bad")
        undos.append(seconds(interface.restore, bucket, name, good.version))
        assert client.get(bucket, name) == b"good"
    report("Put back its last but one", undos)


def body_of(name: str) -> bytes:
    return name.encode().ljust(len(SMALL))


async def fill(bucket: str, names: list[str]) -> None:
    async def work() -> None:
        for name in left:
            await client.put(bucket, name, body_of(name))

    left = iter(names)
    async with keelhaul.AsyncClient() as client:
        await asyncio.gather(*(work() for _ in range(256)))


def time_finish(client: keelhaul.Client, chosen: list[Interface], count: int) -> None:
    bucket, times = f"parts-{count}", []
    client.create_bucket(bucket)
    for interface in chosen:
        upload = client.begin_upload(bucket, "film")
        # Only S3 has a least size for a part, and no interface reads the bytes.
        part = bytes(PART_BYTES) if isinstance(interface, S3) else SMALL
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(upload.put, range(1, count + 1), repeat(part)))
        interface.put(bucket, "warm")
        times.append(seconds(interface.finish, bucket, "film", upload.id, count))
        assert client.head(bucket, "film").size == count * len(part)
    report(f"Finish an upload of {count:,} parts", times)


def time_set(client: keelhaul.Client, chosen: list[Interface], gigabytes: float) -> None:
    bucket, piece = "masters", os.urandom(10**7)
    client.create_bucket(bucket)
    client.keep_old(bucket, "1d")
    client.put(bucket, "small", SMALL)
    with client.writer(bucket, "large") as writer:
        writer.writelines(repeat(piece, round(gigabytes * 100)))

    def turn(interface: Interface, n: int) -> list[float]:
        put = seconds(interface.put, bucket, f"{type(interface).__name__}/{n}")
        sets = [seconds(interface.set, bucket, name, f"video/{n}") for name in ("small", "large")]
        tag = seconds(interface.tag, bucket, "large", str(n)) if isinstance(interface, S3) else 0
        return [put, *sets, tag]

    turns = [[turn(interface, n) for n in range(CALLS)] for interface in chosen]
    rows = [
        "Put 1 KiB",
        "Set the content type of 1 KiB",
        f"Of {gigabytes:g} GB",
        f"Tag {gigabytes:g} GB",
    ]
    for row, what in enumerate(rows):
        report(what, [statistics.median(it[row] for it in column) for column in turns])


main()
