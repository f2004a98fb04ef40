"""Stalls, dead gateways, signals and forks."""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import threading
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import fsspec
import keelhaul
import pytest
from conftest import MIB, TIMEOUT_S, noise


def peak_bytes() -> int:
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) << 10


def work_beside_127_stalled_streams(bucket: str, uploads: int) -> int:
    """Returns how much the process grew."""
    piece = noise(MIB)
    client = keelhaul.Client(connections=1, memory=16 * MIB, timeout=TIMEOUT_S)
    before = peak_bytes()
    writers = [client.writer(bucket, f"stalled-{number}") for number in range(uploads)]
    readers = [client.reader(bucket, "large") for _ in range(127 - uploads)]
    for writer in writers:
        writer.write(piece[:100_000])
    for reader in readers:
        assert reader.read(10) == piece[:10]

    for number in range(20):
        client.put(bucket, "small", piece[:number])
        assert client.get(bucket, "small") == piece[:number]
    with client.reader(bucket, "large") as reader:
        assert all(reader.read(MIB) == piece for _ in range(32))
    grown = peak_bytes() - before

    # They were stalled, and not lost.
    assert all(reader.read(MIB - 10) == piece[10:] for reader in readers)
    assert all(writer.commit().size == 100_000 for writer in writers)
    return grown


@pytest.mark.parametrize("uploads", [0, 64])
def test_p5_d_stalled_streams_hold_back_nothing_in_bounded_memory(client, bucket, uploads):
    client.put(bucket, "large", noise(MIB) * 32)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh_process:
        grown = fresh_process.submit(work_beside_127_stalled_streams, bucket, uploads).result()
    # The budget, and each stream's own buffers. Unbounded, it would be gigabytes.
    assert grown < 48 * MIB


def test_p3_h_streams_outlive_their_gateways(cluster, bucket):
    """Each gateway is killed in turn, so the one that carries the streams is among them."""
    third = noise(12 * MIB)
    client = keelhaul.Client(connections=1, timeout=TIMEOUT_S)
    client.put(bucket, "down", third * 3)
    with client.writer(bucket, "up") as writer, client.reader(bucket, "down") as reader:
        writer.write(reader.read(len(third)))
        for gateway in cluster.gateways():
            with cluster.without(gateway):
                writer.write(reader.read(len(third)))
    assert client.get(bucket, "up") == third * 3
    assert client.head(bucket, "up").version == writer.written.version


def test_p3_c_an_unknown_outcome_is_not_a_timeout(cluster, client, bucket):
    hasty = keelhaul.Client(connections=1, timeout=1)
    while True:
        with suppress(TimeoutError, ConnectionError):
            hasty.list_buckets()
            break
    with cluster.frozen():
        with pytest.raises(keelhaul.OutcomeUnknown) as unknown:
            hasty.put(bucket, "a", b"once", idempotency_key="k")
        with pytest.raises(TimeoutError):
            hasty.head(bucket, "a")
    assert not isinstance(unknown.value, TimeoutError | ConnectionError)
    written = client.put(bucket, "a", b"once", idempotency_key="k")
    assert client.head(bucket, "a").version == written.version


def test_a_blocked_call_lets_other_threads_and_signals_through(cluster, bucket):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # The timer's thread needs the GIL to send the signal.
    ctrl_c = threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT])
    with cluster.frozen():
        client = keelhaul.Client()
        with pytest.raises(KeyboardInterrupt) as interrupt:
            ctrl_c.start()
            client.put(bucket, "a", bytes(8 * MIB))
    assert interrupt.value.__context__ is None
    with pytest.raises(FileNotFoundError):
        client.head(bucket, "a")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_clients_survive_a_fork_and_streams_stay_with_the_parent(client, bucket):
    fs, asynchronous = fsspec.filesystem("kh"), keelhaul.AsyncClient()
    fs.pipe(f"{bucket}/shared", b"parent")
    writer = client.writer(bucket, "open")
    writer.write(noise(MIB))

    def child():
        client.put(bucket, "shared", b"child")
        assert client.delete(bucket, "shared") is not None
        asyncio.run(asynchronous.put(bucket, "async", b"child"))
        assert fs.cat(f"{bucket}/async") == b"child"
        with pytest.raises(RuntimeError, match="fork"):
            writer.commit()

    assert client.delete(bucket, "shared")
    for _ in range(2):
        process = multiprocessing.get_context("fork").Process(target=child, daemon=True)
        process.start()
        process.join(TIMEOUT_S)
        assert process.exitcode == 0
        assert not fs.exists(f"{bucket}/shared")
    assert writer.commit().size == MIB


def test_a_client_can_be_used_while_another_thread_is_entering_a_call(client, bucket):
    class Size:
        """Reading an argument may run Python code, and so let any other thread in."""

        def __index__(self):
            with ThreadPoolExecutor() as pool:
                return pool.submit(client.put, bucket, "other", b"abc").result().size

    with client.writer(bucket, "a", size=Size()) as writer:
        writer.write(b"xyz")
    assert client.get(bucket, "a") == b"xyz"


def test_a_client_keeps_its_files_when_the_working_directory_changes(
    cluster, bucket, tmp_path, monkeypatch
):
    table = tomllib.loads(cluster.config.read_text())
    fields = {
        "gateways": table["gateways"],
        "ca": str(cluster.folder / table["ca"]),
        "token_file": "token",
    }
    (tmp_path / "client.toml").write_text(
        "".join(f"{key} = {it!r}\n" for key, it in fields.items())
    )
    (tmp_path / "token").write_text("not valid")
    monkeypatch.chdir(tmp_path)
    client = keelhaul.Client("client.toml")
    monkeypatch.chdir("/")
    (tmp_path / "token").write_text(table["token"])
    for _ in range(600):
        with contextlib.suppress(keelhaul.PermissionDenied):
            assert bucket in client.list_buckets()
            return
        time.sleep(0.1)
    pytest.fail("the new token was never read")
