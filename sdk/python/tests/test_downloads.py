"""Large gets, which are fetched as ranges, and the files that fsspec reads as one download."""

import asyncio
import io
import itertools
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import keelhaul
import pytest
from conftest import MIB, TIMEOUT_S, noise, run


def test_p4_d_a_large_download_is_of_one_version_beside_overwrites(client, bucket, tmp_path):
    bodies, path = [noise(33 * MIB + 5, seed) for seed in range(2)], tmp_path / "a"
    client.put(bucket, "a", bodies[0])

    def saved(_):
        return path.read_bytes()

    ways = [
        lambda: client.get(bucket, "a"),
        lambda: asyncio.run(keelhaul.AsyncClient().get(bucket, "a")),
        lambda: (reader := client.reader(bucket, "a")).raw.read(5) + reader.read(),
        lambda: saved(client.get_file(bucket, "a", path)),
        lambda: saved(run("keelhaul", "cp", f"kh://{bucket}/a", path)),
    ]
    with ThreadPoolExecutor(1) as pool:
        puts = [pool.submit(client.put, bucket, "a", it) for it in bodies * 4]
        for count, way in enumerate(itertools.cycle(ways), 1):
            assert bodies.count(way()) == 1
            if count >= len(ways) and puts[-1].done():
                break
    assert all(it.result() for it in puts)


def test_a_large_get_that_is_cancelled_gives_its_slots_back(client, bucket):
    client.put(bucket, "a", body := noise(32 * MIB))

    async def main():
        client = keelhaul.AsyncClient(connections=2)
        for number in range(300):
            task = asyncio.create_task(client.get(bucket, "a"))
            await asyncio.sleep(number % 4 / 1000)
            task.cancel()
        assert await client.get(bucket, "a") == body

    asyncio.run(main())


@pytest.mark.parametrize("cache", [{}, {"cache_type": "none"}, {"cache_type": "bytes"}])
def test_p4_d_a_file_gives_one_version_for_any_mix_of_reads_and_seeks(client, bucket, cache):
    model, chance = io.BytesIO(noise(3 * MIB + 5)), random.Random(1)
    client.put(bucket, "a", model.getvalue())
    with fsspec.filesystem("kh").open(f"{bucket}/a", block_size=200_000, **cache) as file:
        client.put(bucket, "a", noise(3 * MIB + 5, 1))
        for _ in range(300):
            if chance.random() < 0.2:
                model.seek(file.seek(chance.randrange(3 * MIB + 100_000)))
            size = chance.choice([0, 1, 999, 65_535, 65_536, 150_000, 300_001] * 4 + [-1])
            assert file.read(size) == model.read(size)


def test_more_files_than_there_are_slots_can_be_half_read(client, bucket):
    client.put(bucket, "a", body := noise(4 * MIB))
    fs = fsspec.filesystem("kh", connections=1, memory="4GiB")
    files = [fs.open(f"{bucket}/a", block_size=10) for _ in range(140)]
    for start in (0, 100):
        assert all(file.read(100) == body[start : start + 100] for file in files)


def test_a_half_read_file_goes_on_in_a_forked_child_and_in_its_parent(client, bucket):
    client.put(bucket, "a", body := noise(3 * MIB))

    def go_on():
        assert file.read(MIB) == body[MIB : 2 * MIB]

    with fsspec.filesystem("kh").open(f"{bucket}/a") as file:
        file.read(MIB)
        child = multiprocessing.get_context("fork").Process(target=go_on)
        child.start()
        child.join(TIMEOUT_S)
        assert child.exitcode == 0
        go_on()


def test_calls_on_one_path_do_not_wait_for_fsspecs_thread(bucket):
    fs, is_over, path = fsspec.filesystem("kh"), threading.Event(), f"{bucket}/a"

    async def hog():
        return is_over.wait(30)

    was_outlasted = asyncio.run_coroutine_threadsafe(hog(), fs.loop)
    fs.pipe_file(path, b"whole")
    assert fs.cat(path) == fs.cat_file(path) == fs.open(path).read() == b"whole"
    assert fs.ls(bucket, detail=False) == [path] and fs.isdir(bucket)
    is_over.set()
    assert was_outlasted.result()


def test_p4_d_a_reader_keeps_its_version_while_it_has_no_download(tmp_path):
    farm = tmp_path / "farm"
    shape = ["--gateways=1", "--storage=3", "--catalog-shards=1", "--set=keeper.grace=10s"]
    try:
        run("keelhaul", "cluster", "up", farm, "--detach", *shape)
        client = keelhaul.Client(farm / "client.toml", timeout=TIMEOUT_S)
        client.create_bucket("b")
        for name in ["sought", "ended"]:
            client.put("b", name, b"older")
        sought, ended = client.reader("b", "sought"), client.reader("b", "ended")
        sought.seek(1)
        ended.read()
        # Each name that nobody reads shows that `grace` has passed once more.
        for names in [["sought", "ended", "unread"], ["later"]]:
            version = client.put("b", names[-1], b"older").version
            for name in names:
                client.delete("b", name)
            with pytest.raises(keelhaul.Error) as gone:
                for _ in range(int(TIMEOUT_S) * 5):
                    client.get("b", names[-1], version=version)
                    time.sleep(0.2)
            assert gone.value.kind == "VersionGone"
        ended.seek(1)
        assert sought.read() == ended.read() == b"lder"
    finally:
        run("keelhaul", "cluster", "down", farm)


def test_a_reader_gives_its_last_bytes_after_its_client_has_been_closed(client, bucket):
    client.put(bucket, "a", b"bytes")
    with keelhaul.Client(timeout=TIMEOUT_S) as own:
        reader = own.reader(bucket, "a")
    assert reader.read() == b"bytes"
