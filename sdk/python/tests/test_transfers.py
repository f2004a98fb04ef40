"""The cases of docs/spec/vectors/transfers.json, which every library runs."""

import asyncio
import contextlib
import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import keelhaul
import pytest
from conftest import MIB, noise

TABLE = json.loads((Path(__file__).parents[3] / "docs/spec/vectors/transfers.json").read_text())


class Cancelled(BaseException):
    """As Ctrl-C and a task's cancellation are, it is no `Exception`."""


class Halfway:
    """A file that meets its event once, half-way. It wraps the file as `tempfile` does."""

    def __init__(self, file, left, event):
        def read(size):
            nonlocal left, event
            if event and not left:
                happen, event = event, None
                happen()
            piece = file.read(min(size, left) if event else size)
            left -= len(piece)
            return piece

        self._file, self.read, read.__wrapped__ = file, read, file.read

    def __getattr__(self, name):
        return getattr(self._file, name)


class Stream:
    def __init__(self, file):
        self.read = lambda size: file.read(size)

    def __aiter__(self):
        return self

    async def __anext__(self):
        if piece := self.read(MIB):
            return piece
        raise StopAsyncIteration


def put(client, bucket, body):
    client.put(bucket, "a", body)


def put_part(client, bucket, body):
    upload = client.begin_upload(bucket, "a")
    upload.put(1, body)
    upload.finish(1)


def put_with_asyncio(_, bucket, body):
    asyncio.run(keelhaul.AsyncClient().put(bucket, "a", body))


def put_part_with_asyncio(client, bucket, body):
    upload = client.begin_upload(bucket, "a")
    asyncio.run(keelhaul.AsyncClient().upload(bucket, "a", upload.id).put(1, body))
    upload.finish(1)


def write_with_fsspec(_, bucket, body):
    with fsspec.open(f"kh://{bucket}/a", "wb") as file:
        shutil.copyfileobj(body, file)


@pytest.mark.parametrize(
    ("upload", "case"),
    [
        pytest.param(way, case, id=f"{way.__name__}: {case['source']} {case['event']}")
        for way in [put, put_part, put_with_asyncio, put_part_with_asyncio, write_with_fsspec]
        for case in TABLE["uploads"]
        if case["source"] == "stream" or way in (put, put_part)
    ],
)
def test_p2_c_an_upload_saves_its_whole_source_or_nothing(client, bucket, tmp_path, upload, case):
    def throw(error):
        raise error

    def expect(is_saved):
        with (
            contextlib.nullcontext()
            if is_saved
            else pytest.raises((OSError, ValueError, Cancelled))
        ):
            upload(client, bucket, body)
        assert client.get(bucket, "a") == (whole if is_saved else b"old")

    events = {
        "nothing": lambda: None,
        "shrinks": lambda: os.truncate(path, size * 3 // 4),
        "grows": lambda: os.pwrite(file.fileno(), noise(size, 1), len(whole)),
        "is rewritten": lambda: os.pwrite(file.fileno(), noise(size, 1), 0),
        "fails": lambda: throw(OSError()),
        "is cancelled": lambda: throw(Cancelled()),
        "is cancelled and ends": lambda: (file.seek(0, os.SEEK_END), throw(Cancelled())),
    }
    for size in TABLE["sizes"]:
        path, whole = tmp_path / str(size), b"" if case["source"] == "empty file" else noise(size)
        path.write_bytes(whole)
        client.put(bucket, "a", b"old")
        with path.open("r+b") as file:
            source = Halfway(file, len(whole) // 2, events[case["event"]])
            body = {"file": source, "empty file": source, "stream": Stream(source)}[case["source"]]
            expect(case["saved"])
            # fsspec never sees the source, which the job itself reads.
            if "repeat_saved" in case and upload is not write_with_fsspec:
                expect(case["repeat_saved"])


@pytest.mark.parametrize("case", TABLE["reads"], ids=lambda it: it["event"])
def test_p4_d_a_reader_gives_its_version_in_order_or_keeps_failing(cluster, client, bucket, case):
    def drain(read, got):
        with contextlib.suppress(keelhaul.Error):
            while piece := read():
                got += piece
            return True
        return False

    whole = b"".join(noise(50_000, it).hex().encode() + b"\n" for it in range(300))
    client.put(bucket, "a", whole)
    own, fs = keelhaul.Client(), fsspec.filesystem("kh")
    by_size, by_line = own.reader(bucket, "a"), own.reader(bucket, "a")
    text, loop = fs.open(f"{bucket}/a", "r"), asyncio.new_event_loop()
    awaited = loop.run_until_complete(fs.client.reader(bucket, "a"))
    reads = [lambda: by_size.read(3 * MIB + 1), by_line.readline, lambda: text.readline().encode()]
    reads.append(lambda: loop.run_until_complete(awaited.read(3 * MIB + 1)))
    gots = [bytearray(read()) for read in reads]
    events = {
        "is replaced": lambda: contextlib.nullcontext(client.put(bucket, "a", b"new")),
        "is deleted": lambda: contextlib.nullcontext(client.delete(bucket, "a")),
        "times out": cluster.frozen,
    }
    with events[case["event"]](), ThreadPoolExecutor(len(reads)) as pool:
        assert set(pool.map(drain, reads, gots)) == {not case["may_fail"]}
    for read, got in zip(reads, gots, strict=True):
        is_sound = got == whole if drain(read, got) else whole.startswith(got)
        assert is_sound
    by_size.seek(len(gots[0]))
    is_whole = gots[0] + by_size.read() == whole
    assert is_whole
    loop.close()


@pytest.mark.parametrize("stop", [0, 1, 2, 3, 4])
@pytest.mark.parametrize(
    ("starts_anew", "seeds"),
    [(True, range(4)), (True, [0] * 4), (False, range(4)), (False, [0] * 4)],
)
def test_an_async_iterable_is_repeated_only_if_it_starts_anew(
    client, bucket, stop, starts_anew, seeds
):
    class Source:
        async def __aiter__(self):
            for number in range(4) if starts_anew else list(left):
                if number in failures:
                    raise OSError(failures.pop())
                left[:] = range(number + 1, 4)
                yield noise(9000, seeds[number])

    async def job():
        own, source = keelhaul.AsyncClient(), Source()
        with pytest.raises(OSError):
            await own.put(bucket, "a", source, if_absent=True)
        for _ in range(1 if is_whole else 3):
            with contextlib.nullcontext() if is_whole else pytest.raises(ValueError):
                await own.put(bucket, "a", source)

    left, failures, is_whole = [0, 1, 2, 3], {stop}, starts_anew or stop == 0
    client.put(bucket, "a", b"old")
    asyncio.run(job())
    assert client.get(bucket, "a") == (
        b"".join(noise(9000, it) for it in seeds) if is_whole else b"old"
    )


def test_an_async_iterable_that_was_read_to_its_end_may_start_anew_with_another_date(client, old):
    class Source:
        async def __aiter__(self):
            yield dates.pop()

    async def job():
        own, source = keelhaul.AsyncClient(), Source()
        for _ in range(2):
            with pytest.raises(FileExistsError):
                await own.put(*old, source, if_absent=True)

    dates = [b"2", b"1"]
    asyncio.run(job())
