"""Programs that use the Python library in ways that need a process of their own.

usage: jobs.py JOB PREFIX, with KEELHAUL_CONFIG set. Each prints its claims, one line of JSON each.
"""

import asyncio
import contextlib
import io
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import fsspec
import keelhaul

BUCKET, PREFIX, MIB = "settings", sys.argv[2], 1 << 20
KINDS = ("put", "copy", "delete")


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


def closed_in_a_finally(client, name):
    writer = client.writer(BUCKET, name)
    with contextlib.closing(writer), contextlib.suppress(JobFailed):
        writer.write(b"half")
        raise JobFailed


def closed_by_its_wrapper(client, name):
    with client.writer(BUCKET, name) as writer:
        with io.TextIOWrapper(writer) as text:
            text.write("half")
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
    jobs += [closed_in_a_finally, closed_by_its_wrapper]
    for job in [*jobs, compressed_by_fsspec, interrupted, dropped]:
        client.put(BUCKET, name := PREFIX + job.__name__, b"old")
        # The library may refuse a way of writing that it cannot make safe.
        with contextlib.suppress(JobFailed, KeyboardInterrupt, OSError, RuntimeError, ValueError):
            job(client, name)
        is_old = client.get(BUCKET, name) == b"old"
        claim([2, 44, 119], is_old, f"a job that failed has saved its half, {job.__name__}")


def close_a_writer(client):
    """A close that does not save must say so."""
    (writer := client.writer(BUCKET, PREFIX + "closed")).write(b"bytes")
    with contextlib.suppress(Exception):
        writer.close()
        claim([143], False, "a close has dropped its bytes in silence")
    with client.writer(BUCKET, PREFIX + "wrapped") as writer, io.TextIOWrapper(writer) as text:
        text.write("whole")
    saved = {it.name.removeprefix(PREFIX): it.info.size for it in client.list(BUCKET, PREFIX)}
    claim([143], saved == {"wrapped": 5}, f"a close and a clean block have saved {saved}")


def transfer_files(client):
    """They all share a link that is slow."""
    files = {f"{PREFIX}{it}": os.urandom(it * 30_000) for it in (*range(12), 100, 101)}
    with ThreadPoolExecutor(len(files)) as pool:
        list(pool.map(lambda it: client.put(BUCKET, it, files[it]), files))
        back = list(pool.map(lambda it: client.get(BUCKET, it), files))
    claim([6, 141], back == list(files.values()), "Python got other bytes over a bad link")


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


def keyed_write(client, bucket, kind):
    """Each kind writes its own name. Gives the result, or the error."""
    calls = {
        "put": lambda **key: client.put(bucket, kind, b"late", **key),
        "copy": lambda **key: client.copy(BUCKET, PREFIX + "source", bucket, kind, **key),
        "delete": lambda **key: client.delete(bucket, kind, **key),
    }
    try:
        return calls[kind](idempotency_key="job")
    except keelhaul.Error as error:
        return error


def outlive_the_bucket(client):
    """A key is used before its bucket is made, and in it, and after it, and in the next of its name."""
    client.put(BUCKET, PREFIX + "source", b"late")
    for kind in KINDS:
        early = keyed_write(client, bucket := f"again-{os.urandom(8).hex()}", kind)
        claim([51], isinstance(early, keelhaul.Error), f"a {kind} with no bucket gave {early!r}")
        client.create_bucket(bucket)
        client.put(bucket, kind, b"old")
        first = keyed_write(client, bucket, kind)
        claim([37], not isinstance(first, keelhaul.Error), f"its bucket is made, but: {first!r}")
        client.delete(bucket, kind)
        client.delete_bucket(bucket)
        repeats = [keyed_write(client, bucket, kind)]
        client.create_bucket(bucket)
        client.put(bucket, kind, b"new")
        repeats.append(keyed_write(client, bucket, kind))
        claim([4, 38], repeats == [first] * 2, f"a {kind} gave {first!r}, and then {repeats!r}")
        claim([3, 38], client.get(bucket, kind) == b"new", f"a {kind} was applied in two buckets")


def resend_beside_a_pause(client):
    """Calls wait in a paused gateway, and may give up. Their resends find no bucket, which is then made."""
    client.put(BUCKET, PREFIX + "source", b"late")
    for state, timeout in {"had given up": 1, "was still waiting": 30}.items():
        bucket, pid = f"late-{os.urandom(8).hex()}", int(os.environ["SLOW_PID"])
        (slow := keelhaul.Client(os.environ["SLOW"], timeout=timeout)).list_buckets()
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.2)
        with ThreadPoolExecutor() as pool:
            calls = [pool.submit(keyed_write, slow, bucket, it) for it in KINDS]
            wait(calls, None if timeout == 1 else 0.3)
            resends = {it: keyed_write(client, bucket, it) for it in KINDS}
            client.create_bucket(bucket)
            for kind in KINDS:
                client.put(bucket, kind, b"new")
            os.kill(pid, signal.SIGCONT)
        time.sleep(1)
        sizes = {it.name: it.info.size for it in client.list(bucket)}
        for kind, resend in resends.items():
            is_undone = isinstance(resend, keelhaul.NotFound) and sizes.get(kind) != len(b"new")
            what = f"a resend failed for certain, and a {kind} that {state} took effect"
            claim([32, 33, 34], not is_undone, what)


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


def pipe_downloads_into_uploads(_: keelhaul.Client) -> None:
    """There are more of them than the connection has slots."""
    client = keelhaul.Client(connections=1, memory=64 * MIB, timeout=60)
    client.put(BUCKET, PREFIX + "source", data := os.urandom(600_000))

    def pipe(number: int) -> int:
        with client.reader(BUCKET, PREFIX + "source") as reader:
            first = reader.read(1000)
            with client.writer(BUCKET, f"{PREFIX}{number}") as writer:
                writer.write(first)
                while piece := reader.read(100_000):
                    writer.write(piece)
        return int(writer.written.size)

    with ThreadPoolExecutor(200) as pool:
        claim([495], set(pool.map(pipe, range(200))) == {len(data)}, "a piped copy is short")


def run_away(client: keelhaul.Client) -> None:
    """Another client of the tenant keeps 2,000 puts under way."""

    async def flood() -> list[float]:
        async def work(number: int) -> None:
            while not modest.done():
                start = time.monotonic()
                with contextlib.suppress(keelhaul.Error):
                    await runaway.put(BUCKET, f"{PREFIX}{number}", b"bytes")
                waits.append(time.monotonic() - start)

        waits: list[float] = []
        async with keelhaul.AsyncClient(connections=16) as runaway:
            await asyncio.gather(*map(work, range(2000)))
        return waits

    def one_at_a_time() -> list[float]:
        time.sleep(2)
        times = [time.monotonic()]
        while times[-1] < times[0] + 6:
            client.put(BUCKET, PREFIX + "modest", b"bytes")
            times.append(time.monotonic())
        return [b - a for a, b in itertools.pairwise(times)]

    modest = ThreadPoolExecutor().submit(one_at_a_time)
    its, ours = statistics.median(asyncio.run(flood())), statistics.median(modest.result())
    claim([500], ours < its / 2, f"a put took {ours:.3f} s, and one of a runaway {its:.3f} s")


def outrun_a_gateway(_: keelhaul.Client) -> None:
    """The rule in FAULT cuts one gateway from the cluster, while it still answers its clients."""
    client = keelhaul.Client(connections=6)
    client.put(BUCKET, PREFIX + "film", data := os.urandom(24 * MIB))
    readers = [client.reader(BUCKET, PREFIX + "film") for _ in range(6)]
    for reader in readers:
        reader.read(1)
    client.put(BUCKET, PREFIX + "film", b"newer")

    def timed(number: int) -> float:
        start = time.monotonic()
        client.put(BUCKET, f"{PREFIX}{number}", b"bytes", if_absent=True)
        return time.monotonic() - start

    subprocess.run(["nft", os.environ["FAULT"]], check=True)
    with ThreadPoolExecutor(12) as pool:
        slowest = max(pool.map(timed, range(120)))
        claim([496, 497], slowest < 1, f"a put took {slowest:.2f} s beside a cut gateway")
        is_right = all(pool.map(lambda it: it.read() == data[1:], readers))
    claim([497], is_right, "a download did not go on with its version")


def upload_alone(_: keelhaul.Client) -> None:
    """Each has a client to itself. FAULT is as above."""

    def finish(writer: keelhaul.Writer) -> float:
        start = time.monotonic()
        writer.write(data)
        writer.commit()
        return time.monotonic() - start

    clients, data = [keelhaul.Client(connections=3) for _ in range(9)], os.urandom(400_000)
    writers = [it.writer(BUCKET, f"{PREFIX}{number}") for number, it in enumerate(clients)]
    for writer in writers:
        writer.write(data * 4)
    time.sleep(1)
    subprocess.run(["nft", os.environ["FAULT"]], check=True)
    with ThreadPoolExecutor(len(writers)) as pool:
        slowest = max(pool.map(finish, writers))
    # The promise's second, and as long again to send its bytes anew.
    claim([520], slowest < 2, f"an upload took {slowest:.2f} s beside a cut gateway")


RESENDS = resend_by_a_command, outlive_the_bucket, resend_beside_a_pause
JOBS = {it.__name__: it for it in (fail, lose_the_cluster, *RESENDS, fork, stall)}
JOBS |= {it.__name__: it for it in (close_a_writer, transfer_files)}
JOBS |= {it.__name__: it for it in (pipe_downloads_into_uploads, run_away, outrun_a_gateway)}
JOBS["upload_alone"] = upload_alone
JOBS[sys.argv[1]](keelhaul.Client())
