"""Programs that use the Python library in ways that need a process of their own.

usage: jobs.py JOB PREFIX, with KEELHAUL_CONFIG set. Each prints its claims, one line of JSON each.
"""

import contextlib
import io
import json
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import keelhaul

BUCKET, PREFIX, MIB = "settings", sys.argv[2], 1 << 20


class JobFailed(Exception):
    pass


def claim(promises, holds, what):
    print(json.dumps([promises, bool(holds), what]), flush=True)


def closed_by_a_thread(client, name):
    writer = client.writer(BUCKET, name)
    try:
        writer.write(b"half")
        raise JobFailed
    finally:
        with ThreadPoolExecutor() as pool:
            pool.submit(writer.close).result()


def hidden_by_a_wrapper(client, name):
    class Failing(io.BufferedWriter):
        def write(self, data):
            if self.tell():
                raise JobFailed
            return super().write(data)

    with io.TextIOWrapper(Failing(client.writer(BUCKET, name))) as file:
        file.write("half")
        file.flush()
        file.write("tail")


def behind_a_cache(_, name):
    with fsspec.open(f"simplecache::kh://{BUCKET}/{name}", "wb") as file:
        file.write(b"half")
        raise JobFailed


def compressed_by_fsspec(_, name):
    with fsspec.open(f"kh://{BUCKET}/{name}", "wt", compression="gzip") as file:
        file.write("half")
        raise JobFailed


def interrupted(client, name):
    with client.writer(BUCKET, name) as writer:
        writer.write(b"half")
        signal.raise_signal(signal.SIGINT)


def dropped(client, name):
    client.writer(BUCKET, name).write(b"half")


def fail(client):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    jobs = [closed_by_a_thread, hidden_by_a_wrapper, behind_a_cache]
    for job in [*jobs, compressed_by_fsspec, interrupted, dropped]:
        client.put(BUCKET, name := PREFIX + job.__name__, b"old")
        # The library may refuse a way of writing that it cannot make safe.
        with contextlib.suppress(JobFailed, KeyboardInterrupt, OSError, RuntimeError, ValueError):
            job(client, name)
        is_old = client.get(BUCKET, name) == b"old"
        claim([2, 44, 119], is_old, f"a job that failed has saved its half, {job.__name__}")


def lose_the_cluster(client):
    """No answer of fsspec may pass an outage off as an absence."""
    client.put(BUCKET, PREFIX + "a", b"bytes")
    url, options = f"kh://{BUCKET}/{PREFIX}", {"config": os.environ["UNREACHABLE"], "timeout": 0.2}
    files, mapping = fsspec.filesystem("kh", **options), fsspec.get_mapper(url, **options)
    calls = {
        "clear": mapping.clear,
        "del": lambda: mapping.__delitem__("a"),
        "pop": lambda: mapping.pop("a", None),
        "get": lambda: mapping.get("a"),
        "in": lambda: "a" in mapping,
        "len": lambda: len(mapping),
        "exists": lambda: files.exists(url + "a"),
        "isfile": lambda: files.isfile(url + "a"),
        "isdir": lambda: files.isdir(url),
        "glob": lambda: files.glob(url + "*"),
        "walk": lambda: list(files.walk(url)),
    }
    for name, call in calls.items():
        try:
            answer = call()
        except (KeyError, OSError) as error:
            answer = error
        is_told = isinstance(answer, OSError) and not isinstance(answer, FileNotFoundError)
        claim([51, 120], is_told, f"in an outage, fsspec's {name} gave {answer!r}"[:200])


def resend_by_a_command(client):
    """Our upload is under way while its bucket is deleted, its key is resent, and the bucket returns."""
    client.create_bucket(bucket := f"resent-{os.urandom(8).hex()}")
    command = [os.environ["PROGRAM"], "cp", "-", f"kh://{bucket}/a", "--idempotency-key=job"]
    writer = client.writer(bucket, "a", idempotency_key="job")
    writer.write(b"bytes")
    time.sleep(0.5)
    client.delete_bucket(bucket)
    resend = subprocess.run(command, input=b"bytes", capture_output=True, check=False)
    client.create_bucket(bucket)
    with contextlib.suppress(keelhaul.Error):
        writer.commit()
    is_undone = resend.returncode == 3 and list(client.list(bucket))
    claim([33, 34], not is_undone, "a resend exited with 3, and its write took effect")


def fork(client):
    """The parent has a download and an upload open while each child works and ends."""
    client.put(BUCKET, PREFIX + "large", data := os.urandom(4 * MIB))
    with (
        client.reader(BUCKET, PREFIX + "large") as reader,
        client.writer(BUCKET, PREFIX + "copy") as writer,
    ):
        for number in range(4):
            writer.write(reader.read(MIB // 2))
            if not (child := os.fork()):
                signal.alarm(30)
                client.put(BUCKET, name := f"{PREFIX}child-{number}", b"child")
                is_right = client.get(BUCKET, name) == b"child"
                for handle in (reader, writer)[: number % 3]:
                    with contextlib.suppress(RuntimeError):
                        handle.close()
                os._exit(not is_right)
            claim([121], os.waitpid(child, 0)[1] == 0, "a forked child cannot use its client")
        writer.write(reader.read())
    claim([121], client.get(BUCKET, PREFIX + "copy") == data, "a child spoiled its parent's upload")


def memory_mib():
    return int(re.search(r"RssAnon:\s*(\d+)", Path("/proc/self/status").read_text())[1]) >> 10


def stall(client):
    """100 transfers on one connection stop for longer than the timeout, and then go on."""
    client.put(BUCKET, PREFIX + "large", data := os.urandom(8 * MIB))
    client, before = keelhaul.Client(connections=1, memory=8 * MIB, timeout=5), memory_mib()
    readers = [client.reader(BUCKET, PREFIX + "large") for _ in range(80)]
    writers = [client.writer(BUCKET, f"{PREFIX}{it}") for it in range(20)]
    for reader in readers:
        reader.read(1)
    for writer in writers:
        writer.write(data[:200_000])
    time.sleep(7)
    grown = memory_mib() - before
    # The library may take its memory and 100 KiB for each, and its threads and allocator 32 MiB.
    claim([82], grown <= 8 + 10 + 32, f"100 stalled transfers took {grown} MiB of a client")
    client.put(BUCKET, PREFIX + "beside", data[:MIB])
    claim([7, 82], client.get(BUCKET, PREFIX + "large") == data, "a get beside them is wrong")
    claim([70, 82], all(it.read() == data[1:] for it in readers[:3]), "a stalled get is wrong")
    for number, writer in enumerate(writers):
        writer.commit()
        is_whole = client.get(BUCKET, f"{PREFIX}{number}") == data[:200_000]
        claim([70, 82], is_whole, "a stalled put is wrong")


JOBS = {it.__name__: it for it in (fail, lose_the_cluster, resend_by_a_command, fork, stall)}
JOBS[sys.argv[1]](keelhaul.Client())
