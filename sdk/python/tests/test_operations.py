"""Every operation, through both clients."""

import array
import asyncio
import codecs
import inspect
import itertools
import mmap
import os
import pickle
import re
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

import keelhaul
import pytest
from conftest import MIB, TIMEOUT_S, noise, run


class Blocking:
    """Runs an `AsyncClient`'s methods to their end, so that one test serves both clients."""

    def __init__(self, client):
        self._client = client

    def __getattr__(self, name):
        async def call(*arguments, **options):
            result = getattr(self._client, name)(*arguments, **options)
            return [it async for it in result] if inspect.isasyncgen(result) else await result

        return lambda *arguments, **options: asyncio.run(call(*arguments, **options))


@pytest.fixture(params=["blocking", "asyncio"])
def either(request, client):
    return client if request.param == "blocking" else Blocking(keelhaul.AsyncClient())


def test_the_two_clients_take_the_same_arguments():
    def arguments(client):
        methods = {name: it for name, it in vars(client).items() if not name.startswith("_")}
        return {
            name: [
                (it.name, it.kind, it.default)
                for it in inspect.signature(method).parameters.values()
            ]
            for name, method in methods.items()
            if name != "reader"  # A blocking one can seek, and so has no end.
        }

    assert arguments(keelhaul.Client) == arguments(keelhaul.AsyncClient)


@pytest.mark.parametrize("size", [0, 1, 16383, 16385, 3 * MIB + 1])
def test_p1_g_bytes_and_files_come_back_exactly(either, bucket, size, tmp_path):
    body = noise(size)
    written = either.put(bucket, "é/ a", body)
    assert either.get(bucket, "é/ a") == body
    assert either.get_file(bucket, "é/ a", tmp_path / "a").version == written.version
    assert either.put_file(bucket, "b", tmp_path / "a").checksum == written.checksum
    assert (os.listdir(tmp_path), (tmp_path / "a").read_bytes()) == (["a"], body)


def test_p1_a_a_download_is_synced_before_its_rename_and_its_folder_after(
    either, bucket, tmp_path, monkeypatch
):
    path, synced, fsync = tmp_path / "a", [], os.fsync

    def noting_fsync(fd):
        fsync(fd)
        synced.append((os.fstat(fd).st_ino, path.exists()))

    either.put(bucket, "a", b"bytes")
    monkeypatch.setattr(os, "fsync", noting_fsync)
    either.get_file(bucket, "a", path)
    assert synced == [(path.stat().st_ino, False), (tmp_path.stat().st_ino, True)]


def test_any_buffer_is_a_body_and_text_is_not(either, bucket):
    for body in [bytearray(b"ab"), memoryview(b"xaxb")[1::2], array.array("H", [0x6161])]:
        assert either.put(bucket, "a", body).size == 2
    for body in ["text", 3]:
        with pytest.raises(TypeError):
            either.put(bucket, "a", body)


def test_metadata_is_kept_and_copied(either, bucket):
    written = either.put(bucket, "a", b"123456789", content_type="a/b", attributes={"k": "v"})
    assert (written.size, written.checksum) == (9, 0xAE8B14860A799888)
    assert abs(written.modified - datetime.now(UTC)) < timedelta(hours=1)
    either.copy(bucket, "a", bucket, "same")
    either.copy(bucket, "a", bucket, "other", content_type="c/d")
    same, other = either.head(bucket, "same"), either.head(bucket, "other")
    assert (same.content_type, same.attributes, same.size) == ("a/b", {"k": "v"}, 9)
    assert (other.content_type, other.attributes) == ("c/d", {})


def test_p4_e_ranges_can_be_pinned_to_a_version(either, bucket):
    version = either.put(bucket, "a", b"0123456789").version
    either.put(bucket, "a", b"new")
    for limits, expected in [((2, 4), b"23"), ((8, 99), b"89"), ((-3, None), b"789")]:
        assert either.get(bucket, "a", start=limits[0], end=limits[1], version=version) == expected
    with pytest.raises(keelhaul.BadRange):
        either.get(bucket, "a", start=3)


def test_p3_a_keys_and_conditions(either, bucket):
    first = either.put(bucket, "a", b"A", idempotency_key="k", if_absent=True)
    second = either.put(bucket, "a", b"B", if_version=first.version)
    assert either.put(bucket, "a", b"A", idempotency_key="k", if_absent=True) == first
    with pytest.raises(keelhaul.KeyReused):
        either.put(bucket, "a", b"C", idempotency_key="k", if_absent=True)
    with pytest.raises(FileExistsError):
        either.put(bucket, "a", b"C", if_absent=True)
    with pytest.raises(keelhaul.ConditionFailed) as failed:
        either.delete(bucket, "a", if_version=first.version)
    assert not isinstance(failed.value, FileExistsError)
    assert either.get(bucket, "a") == b"B"
    assert [either.delete(bucket, "a"), either.delete(bucket, "a")] == [second.version, None]


def test_lists_and_buckets(either, bucket):
    names = ["a", "b/1", "b/2", "c"]
    for name in names:
        either.put(bucket, name, b"x")
    assert [it.name for it in either.list(bucket, page_size=1)] == names
    assert [it.name for it in either.list(bucket, "b", start_after="b/1")] == ["b/2"]
    rolled_up = [(it.name, it.info and it.info.size) for it in either.list(bucket, delimiter="/")]
    assert rolled_up == [("a", 1), ("b/", None), ("c", 1)]

    with pytest.raises(FileExistsError):
        either.create_bucket(bucket)
    with pytest.raises(keelhaul.Error) as full:
        either.delete_bucket(bucket)
    assert full.value.kind == "BucketNotEmpty" and bucket in either.list_buckets()
    either.create_bucket(f"{bucket}-b")
    either.delete_bucket(f"{bucket}-b")
    assert f"{bucket}-b" not in either.list_buckets()


def test_errors_are_the_usual_ones(cluster, client, bucket, tmp_path):
    with pytest.raises(FileNotFoundError) as missing:
        client.get_file(bucket, "a", tmp_path / "a")
    error = pickle.loads(pickle.dumps(missing.value))
    assert (error.kind, error.filename, os.listdir(tmp_path)) == (
        "NotFound",
        f"kh://{bucket}/a",
        [],
    )
    with pytest.raises(FileNotFoundError):
        client.put_file(bucket, "a", tmp_path / "a")

    token = run("keelhaul", "token", cluster.folder, f"--grant=read:{bucket}").strip()
    config = cluster.config.with_name("reader.toml")
    config.write_text(re.sub("token = .*", f"token = '{token}'", cluster.config.read_text()))
    with keelhaul.Client(config) as reader, pytest.raises(PermissionError):
        reader.put(bucket, "a", b"")
    with pytest.raises(ValueError, match="closed"):
        reader.head(bucket, "a")


def test_the_guide_runs(cluster, tmp_path):
    guide = (Path(__file__).parent.parent / "README.md").read_text()
    examples = re.findall("```python\n(.*?)```", guide, re.DOTALL)
    assert examples
    run(sys.executable, "-W", "error", "-c", "\n".join(examples), cwd=tmp_path)


def test_a_download_does_not_keep_the_setuid_bit(client, bucket, tmp_path):
    client.put(bucket, "a", b"anyone's program")
    (path := tmp_path / "a").touch()
    path.chmod(0o6750)
    client.get_file(bucket, "a", path)
    assert path.stat().st_mode & 0o7777 == 0o750


@contextmanager
def edited_through_a_mapping(path):
    """Counts at both ends of a file. Gives whether its file system ever notes such a store."""
    path.write_bytes(bytes(32 * MIB))
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:

        def count():
            time.sleep(0.0002)
            mapping[:8] = mapping[-8:] = next(numbers).to_bytes(8)

        def keep_counting():
            while not is_over.is_set():
                count()

        numbers, is_over = itertools.count(), threading.Event()
        count()
        os.fsync(file.fileno())
        before = path.stat().st_mtime_ns
        time.sleep(0.02)
        count()
        (counter := threading.Thread(target=keep_counting)).start()
        try:
            yield path.stat().st_mtime_ns != before
        finally:
            is_over.set()
            counter.join()


@pytest.mark.parametrize("verb", ["cp", "mv"])
def test_p2_c_a_file_that_is_edited_through_a_mapping_is_not_lost(client, bucket, tmp_path, verb):
    # In memory, no store moves a time, so only the checksum can tell.
    with tempfile.TemporaryDirectory(dir="/dev/shm" if verb == "mv" else tmp_path) as folder:
        with edited_through_a_mapping(path := Path(folder, "a")) as is_noted:
            command = ["keelhaul", verb, path, f"kh://{bucket}/a"]
            done = subprocess.run(command, check=False, capture_output=True, timeout=TIMEOUT_S)
        if done.returncode == 0 and (is_noted or verb == "mv"):
            saved = client.get(bucket, "a")
            assert abs(int.from_bytes(saved[:8]) - int.from_bytes(saved[-8:])) <= 1
        assert done.returncode == 0 or path.exists()


@pytest.mark.parametrize("how", ["cp", "mv", "the rest of stdin", "put_file", "put"])
def test_p2_c_an_edit_that_moves_no_time_is_not_saved_torn(client, bucket, how):
    def upload(file):
        if how.startswith("put"):
            return getattr(client, how)(bucket, "a", file if how == "put" else path)
        words = [how, path] if how in ("cp", "mv") else ["cp", "-"]
        command = ["keelhaul", *words, f"kh://{bucket}/a"]
        done = subprocess.run(
            command, stdin=file, capture_output=True, timeout=TIMEOUT_S, check=False
        )
        if done.returncode:
            assert done.returncode == (4 if how == "mv" else 1)
            raise OSError(done.stderr)

    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        with edited_through_a_mapping(path := Path(folder, "a")), path.open("rb") as file:
            file.seek(skipped := int(how in ("put", "the rest of stdin")))
            try:
                upload(file)
            except OSError as error:
                assert "changed" in str(error)
        # It may have been left alone for long enough.
        for saved in [client.get(bucket, it.name) for it in client.list(bucket)]:
            assert abs(int.from_bytes(saved[: 8 - skipped]) - int.from_bytes(saved[-8:])) <= 1
        path.write_bytes(body := noise(9 * MIB))
        with path.open("rb") as file:
            file.seek(skipped)
            upload(file)
        assert client.get(bucket, "a") == body[skipped:]


def test_a_decoder_is_not_taken_for_its_file(client, bucket, tmp_path):
    (path := tmp_path / "a").write_text("é", "latin-1")
    with codecs.EncodedFile(path.open("rb"), "utf-8", "latin-1") as file:
        client.put(bucket, "a", file)
    assert client.get(bucket, "a") == "é".encode()


def test_a_size_and_a_time_can_be_written_as_in_the_config(cluster):
    keelhaul.Client(memory="512Mi", timeout="1m30s").list_buckets()
    for field, value in [("memory", 64), ("memory", "64"), ("timeout", "6M"), ("timeout", 0)]:
        with pytest.raises(ValueError, match=field):
            keelhaul.Client(**{field: value})
