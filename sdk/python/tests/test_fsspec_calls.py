"""What a call is given is heeded or refused, and what it does is over when it ends."""

import asyncio
import contextlib
import contextvars
import inspect
import io
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import fsspec.parquet
import keelhaul
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import TIMEOUT_S, run

LAYERS = ["", "simplecache::", "filecache::", "blockcache::", "simplecache::filecache::"]


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("kh")


def test_another_threads_write_is_not_in_a_transaction(fs, bucket):
    def own_transaction():
        with fs.transaction:
            fs.write_text(f"{bucket}/own", "")

    with ThreadPoolExecutor(1) as pool, pytest.raises(ZeroDivisionError), fs.transaction:
        fs.write_text(f"{bucket}/discarded", "")
        with pytest.raises(RuntimeError, match="another thread"):
            pool.submit(fs.write_text, f"{bucket}/bare", "").result()
        pool.submit(contextvars.copy_context().run, fs.write_text, f"{bucket}/joined", "").result()
        pool.submit(own_transaction).result()
        raise ZeroDivisionError
    assert fs.find(bucket) == [f"{bucket}/own"]


def test_nor_is_another_tasks(fs, bucket):
    async def deferring():
        with fs.transaction:
            fs.write_text(f"{bucket}/deferred", "")
            await asyncio.sleep(0)
            assert fs.find(bucket) == [f"{bucket}/bare"]

    async def bare():
        fs.write_text(f"{bucket}/bare", "")

    async def main():
        await asyncio.gather(deferring(), bare())

    asyncio.run(main())
    assert fs.exists(f"{bucket}/deferred")


def test_a_transaction_within_another_is_refused_and_drops_nothing(fs, bucket):
    folder = fsspec.filesystem("dir", path=bucket, fs=fs)
    with folder.transaction:
        folder.write_text("a", "")
        with pytest.raises(RuntimeError, match="already"), fs.transaction:
            pass
        assert fs.find(bucket) == []
    assert fs.find(bucket) == [f"{bucket}/a"]


@pytest.mark.parametrize("layer", LAYERS)
@pytest.mark.parametrize(
    "keyword", ["if_absent", "if_version", "idempotency_key", "version", "profil"]
)
def test_a_storage_option_that_would_be_ignored_is_refused(old, layer, keyword):
    with pytest.raises(ValueError, match=keyword):
        fsspec.open("{}kh://{}/{}".format(layer, *old), "wb", **{keyword: 1})


@pytest.mark.parametrize("layer", LAYERS)
@pytest.mark.parametrize("keyword", ["if_version", "if_verison", "version"])
def test_every_method_heeds_or_refuses_a_keyword(fs, old, tmp_path, layer, keyword):
    """No such version exists, so each call must fail."""
    path, local = "/".join(old), tmp_path / "local"
    local.write_text("new")
    values = {"path": path, "path1": path, "path2": path, "rpath": path, "lpath": str(local)}
    values |= {"value": b"new", "paths": [path], "starts": [0], "ends": [1]}
    fs.pipe(source := f"{path}-source", b"new")
    values["path1"] = source
    refusals = (TypeError, ValueError, keelhaul.ConditionFailed, FileNotFoundError)
    # fsspec cannot write text behind two caches.
    refusals += (RuntimeError,) if layer.count("::") == 2 else ()
    # These are about names or folders, and not about an object.
    passed_over = {"expand_path", "mkdir", "makedir", "mkdirs", "sign", "tree", "get_mapper"}
    for name, method in inspect.getmembers(fsspec.AbstractFileSystem, inspect.isfunction):
        parameters = inspect.signature(method).parameters
        if name.startswith("_") or name in passed_over or "kwargs" not in parameters:
            continue
        arguments = [values[it] for it in parameters if it in values]
        arguments = [path, "new"] if name == "write_text" else arguments
        layered, _ = fsspec.url_to_fs(f"{layer}kh://{path}", skip_instance_cache=True)
        with pytest.raises(refusals):
            found = getattr(layered, name)(*arguments, **{keyword: 999})
            if found is False or (inspect.isgenerator(found) and not list(found)):
                raise FileNotFoundError
            # fsspec's own methods pass all their keywords on to those that only describe.
            if keyword == "if_verison" and not isinstance(found, bytes | str | io.IOBase | None):
                raise ValueError
            if name == "cat_ranges" and isinstance(found[0], Exception):
                raise found[0]
            pytest.fail(f"{name} has ignored it")


@pytest.mark.parametrize("layer", LAYERS)
def test_a_version_is_read_behind_a_cache(client, bucket, layer):
    cached, path = fsspec.url_to_fs(f"{layer}kh://{bucket}/a")
    first = {"version": client.put(bucket, "a", b"first").version}
    client.put(bucket, "a", b"newer")
    assert cached.open(path, **first).read() == cached.cat_file(path, **first) == b"first"
    assert cached.cat_file(path) == b"newer"


def test_p4_e_a_block_cache_does_not_mix_versions(fs, bucket, tmp_path):
    cached = fsspec.filesystem("blockcache", fs=fs, cache_storage=str(tmp_path))
    fs.pipe(path := f"{bucket}/a", b"A" * 9000)
    with cached.open(path, block_size=1000) as first:
        first.read(1)
        fs.pipe(path, b"B" * 20_000)
        with cached.open(path, block_size=1000) as second:
            assert second.read(12_000) == b"B" * 12_000
        assert first.read() == b"A" * 8999
    with cached.open(path, block_size=1000) as third:
        assert third.read() == b"B" * 20_000


def test_p4_e_a_parquet_file_that_is_fetched_ahead_is_of_one_version(fs, bucket):
    def write(value):
        table = pa.table({name: [value] * 200_000 for name in "abc"})
        how = {"compression": "none", "use_dictionary": False, "row_group_size": 20_000}
        pq.write_table(table, f"{bucket}/a", filesystem=fs, **how)

    def overtaken(*arguments, **options):
        found = fs.cat_ranges(*arguments, **options)
        write(2)
        return found

    write(1)
    own = fsspec.filesystem("kh", skip_instance_cache=True)
    own.cat_ranges = overtaken
    with fsspec.parquet.open_parquet_file(
        f"{bucket}/a", fs=own, columns=["a"], engine="pyarrow"
    ) as file:
        assert len(pq.ParquetFile(file).read(columns=["a"])["a"].unique()) == 1


@pytest.mark.parametrize("odd", ["in//x", "in/./x", "in/y/"])
def test_a_get_does_not_leave_out_a_name_that_is_no_path(client, fs, bucket, tmp_path, odd):
    for name in ["in/x", odd]:
        client.put(bucket, name, b"bytes")
    with pytest.raises(ValueError, match=odd):
        fs.get(f"{bucket}/in", str(tmp_path), recursive=True)


def test_a_move_of_a_folder_needs_recursive(fs, bucket):
    fs.pipe(f"{bucket}/in/a", b"")
    for source in [f"{bucket}/in", [f"{bucket}/in"]]:
        with pytest.raises(IsADirectoryError):
            fs.mv(source, f"{bucket}/out")


def test_a_move_that_has_written_does_not_fail_for_certain(client, bucket):
    async def overtaken(*arguments, **options):
        await copy(*arguments, **options)
        client.put(bucket, "a", b"newer")

    fs = fsspec.filesystem("kh", skip_instance_cache=True)
    copy, fs.client.copy = fs.client.copy, overtaken
    fs.pipe(f"{bucket}/a", b"first")
    with pytest.raises(keelhaul.OutcomeUnknown):
        fs.mv(f"{bucket}/a", f"{bucket}/b")
    assert fs.cat(fs.find(bucket)) == {f"{bucket}/a": b"newer", f"{bucket}/b": b"first"}


@pytest.mark.parametrize("by_signal", [False, True])
@pytest.mark.parametrize("method", ["put", "pipe", "pipe_file", "copy", "mv", "rm", "rm_file"])
def test_a_write_does_not_outlast_its_call(client, old, tmp_path, method, by_signal):
    async def endless(*_, **__):
        running.append(method)
        try:
            if by_signal:
                signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            await asyncio.sleep(TIMEOUT_S)
        finally:
            running.clear()

    fs, path, running = fsspec.filesystem("kh", skip_instance_cache=True), "/".join(old), []
    fs.client.put = fs.client.put_file = fs.client.copy = fs.client.delete = endless
    arguments = {"put": [os.devnull, path], "pipe": [path, b""], "pipe_file": [path, b""]}
    arguments |= {"copy": [path, f"{path}2"], "mv": [path, f"{path}2"]}
    earlier = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt if by_signal else keelhaul.OutcomeUnknown):
            getattr(fs, method)(
                *arguments.get(method, [path]), timeout=TIMEOUT_S if by_signal else 0.2
            )
    finally:
        signal.signal(signal.SIGUSR1, earlier)
    assert not running


def test_a_call_that_fails_first_learns_how_its_other_writes_have_ended(bucket):
    async def put(_bucket, name, _data):
        if name == "refused":
            await has_begun.wait()
            raise keelhaul.PermissionDenied
        has_begun.set()
        await asyncio.sleep(0.2)
        raise keelhaul.OutcomeUnknown

    fs, has_begun = fsspec.filesystem("kh", skip_instance_cache=True), asyncio.Event()
    fs.client.put = put
    with pytest.raises(keelhaul.OutcomeUnknown):
        fs.pipe({f"{bucket}/slow": b"", f"{bucket}/refused": b""})


@pytest.mark.parametrize("method", ["put", "get", "copy", "mv"])
def test_tuples_are_paired_in_order_and_no_source_may_be_missing(fs, bucket, tmp_path, method):
    for name in "ba":
        fs.pipe(f"{bucket}/{name}", name.encode())
        (tmp_path / name).write_text(name)
    source, dest = (tmp_path if method == it else bucket for it in ["put", "get"])
    with pytest.raises(FileNotFoundError):
        getattr(fs, method)([f"{source}/a", f"{source}/none"], f"{dest}/to/", recursive=True)
    getattr(fs, method)((f"{source}/b", f"{source}/a"), [f"{dest}/b2", f"{dest}/a2"])
    assert fsspec.filesystem("file" if method == "get" else "kh").cat(f"{dest}/b2") == b"b"


@pytest.mark.parametrize(
    "call",
    [
        lambda fs, b: fs.touch(f"{b}/show/"),
        lambda fs, b: fs.open(f"{b}/show/", "wb").close(),
        lambda fs, b: fs.rm(f"{b}/show/", recursive=True),
        lambda fs, b: fs.rm_file(f"{b}/show/"),
        lambda fs, b: fs.mv(f"{b}/show/", f"{b}/out", recursive=True),
        lambda fs, b: fs.cp_file(f"{b}/why2", f"{b}/show/"),
        lambda fs, b: fs.get_mapper(f"{b}/show").clear(),
        lambda fs, b: fs.copy(f"{b}/logs/", f"{b}/", recursive=True),
        lambda fs, b: fs.rm(f"{b}/why?"),
        lambda fs, b: fs.mv(f"{b}/why?", f"{b}/out"),
        lambda _, b: fsspec.open(f"simplecache::kh://{b}/show", "ab").open(),
        lambda _, b: fsspec.open(f"filecache::kh://{b}/show", "r+b").open(),
    ],
)
def test_a_call_that_would_destroy_other_data_is_refused(client, fs, bucket, call):
    for name in ["show", "show/1", "logs/z", "logs/logs/z", "why?", "why2"]:
        client.put(bucket, name, b"bytes")
    before = list(client.list(bucket))
    with pytest.raises((OSError, ValueError, NotImplementedError)):
        call(fs, bucket)
    assert list(client.list(bucket)) == before


def test_a_transaction_keeps_its_writes_back_and_in_order(fs, bucket):
    fs.pipe(path := f"{bucket}/a", b"old")
    with pytest.raises(RuntimeError, match="transaction"), fs.transaction:
        fs.touch(f"{bucket}/_SUCCESS")
        fs.write_text(path, "new")
        fs.mv(path, f"{bucket}/b")
    with fs.transaction:
        fs.write_text(path, "running")
        fs.write_bytes(path, b"done")
    assert fs.cat(fs.find(bucket)) == {path: b"done"}


def test_an_empty_folder_moves_and_a_nameless_one_is_not_passed_over(client, fs, bucket):
    client.put(bucket, "in/", b"")
    fs.mv(f"{bucket}/in", f"{bucket}/out", recursive=True)
    assert [it.name for it in client.list(bucket)] == ["out/"]
    client.put(bucket, "out//a", b"")
    with pytest.raises(ValueError, match="out//"):
        list(fs.walk(bucket))


def test_a_file_whose_wrapper_has_closed_it_is_saved_or_refused(fs, bucket):
    fs.pipe(path := f"{bucket}/a", b"old")
    with pytest.raises(RuntimeError, match="with fs.open"):
        io.BufferedWriter(fsspec.open(f"kh://{path}", "wb").__enter__()).close()
    with fs.open(path, "wb") as file:
        with io.BufferedWriter(file) as wrapper:
            wrapper.write(b"new")
        with pytest.raises(RuntimeError, match="block ends"):
            fs.mv(path, f"{bucket}/b")
    assert fs.cat(path) == b"new"


def test_block_caches_that_share_a_folder_give_no_hole(fs, bucket, tmp_path):
    def cache():
        how = {"cache_storage": str(tmp_path), "skip_instance_cache": True}
        return fsspec.filesystem("blockcache", fs=fs, **how)

    def read(cache, start, length):
        with cache.open(path, block_size=1000) as file:
            file.seek(start)
            return file.read(length)

    fs.pipe(path := f"{bucket}/a", b"a" * 9000)
    read(first := cache(), 0, 4000)
    second = cache()
    fs.pipe(path, b"b" * 9000)
    read(second, 0, 4000)
    read(first, 8500, 1)
    assert set(read(second, 0, 9000)) == set(b"b")


@pytest.mark.skipif(os.geteuid() != 0 and "CI" not in os.environ, reason="it needs root")
def test_a_download_keeps_the_owner_of_the_file_that_it_replaces(old, tmp_path):
    (path := tmp_path / "a").touch(0o640)
    os.chown(path, 33, 34)
    fsspec.filesystem("kh").get_file("/".join(old), path)
    assert (path.read_bytes(), path.stat().st_uid, path.stat().st_gid) == (b"old", 33, 34)


@pytest.mark.parametrize("layer", ["", "simplecache::", "filecache::"])
def test_a_urls_last_slash_is_not_lost_on_the_way_to_a_write(old, layer):
    url = layer + "kh://{}/{}/".format(*old)
    fs, path = fsspec.url_to_fs(url)
    with pytest.raises(IsADirectoryError), fsspec.open(url, "wb"):
        pass
    for given in [path, f"{path}/"]:
        with pytest.raises(IsADirectoryError):
            fs.pipe(given, b"")
        with pytest.raises(NotADirectoryError):
            fs.rm(given, recursive=True)
    fs.pipe(f"{old[0]}/a", b"")
    for copy, source in [(fs.cp, f"{old[0]}/a"), (fsspec.filesystem("kh").put, __file__)]:
        with pytest.raises(NotADirectoryError):
            copy(source, path)


def test_a_pattern_with_a_last_slash_matches_only_folders(bucket):
    fs = fsspec.filesystem("kh")
    fs.pipe({f"{bucket}/master": b"", f"{bucket}/scratch/1": b""})
    fs.rm(f"{bucket}/*/", recursive=True)
    assert fs.find(bucket) == [f"{bucket}/master"]
    fs.pipe(f"{bucket}/master/1", b"")
    with contextlib.suppress(OSError):
        fs.rm(f"{bucket}/*/", recursive=True)
    assert fs.isfile(f"{bucket}/master")


@pytest.mark.parametrize("kind", ["simplecache", "filecache", "blockcache"])
def test_a_get_behind_a_cache_gives_each_object_its_own_file(bucket, tmp_path, kind):
    plain, sources = fsspec.filesystem("kh"), (f"{bucket}/sd/0", f"{bucket}/hd/0")
    plain.pipe({it: it.encode() for it in sources})
    fs = fsspec.filesystem(kind, fs=plain)
    fs.get(sources, (f"{tmp_path}/sd", f"{tmp_path}/hd"))
    assert (tmp_path / "sd").read_text() == sources[0]
    with pytest.raises(ValueError, match="both"):
        fs.get(sources, f"{tmp_path}/both/")


def test_no_write_overtakes_one_that_waits_for_its_block(bucket):
    fs, url = fsspec.filesystem("kh"), f"kh://{bucket}/a"
    with fs.open(url, "wb") as file:
        io.BufferedWriter(file).close()
        for write in [fs.pipe, lambda *_: fs.open(url, "wb")]:
            with pytest.raises(RuntimeError, match="block ends"):
                write(url, b"later")


def test_a_transaction_that_fails_after_it_has_saved_a_file_says_so(old):
    fs = fsspec.filesystem("kh")
    for names, error in [
        (["old", "a"], keelhaul.AlreadyExists),
        (["a", "old"], keelhaul.OutcomeUnknown),
    ]:
        assert not fs.exists(f"{old[0]}/a")
        with pytest.raises(error), fs.transaction:
            for name in names:
                fs.pipe_file(f"{old[0]}/{name}", b"", mode="create")


def test_a_recursive_copy_of_pairs_fails_for_a_missing_source(old):
    sources, dests = ([f"{old[0]}/{it}" for it in names] for names in [("old", "missing"), "ab"])
    with pytest.raises(FileNotFoundError):
        fsspec.filesystem("kh").cp(sources, dests, recursive=True)


@pytest.mark.parametrize("layer", ["simplecache", "filecache", "blockcache"])
def test_no_write_of_a_caches_failed_transaction_is_saved(fs, old, tmp_path, layer):
    cache, path = fsspec.filesystem(layer, fs=fs, cache_storage=str(tmp_path)), "/".join(old)
    for name, *data in [("touch",), ("write_text", "a"), ("write_bytes", b"a"), ("pipe", b"a")]:
        with pytest.raises((KeyError, RuntimeError)), cache.transaction:
            getattr(cache, name)(path, *data)
            raise KeyError
        getattr(cache, name)(f"{path}-{name}", *data)
        assert fs.size(f"{path}-{name}") == len(data)


def test_a_folder_layer_keeps_a_last_slash(fs, bucket):
    folder = fsspec.filesystem("dir", path=bucket, fs=fs)
    folder.pipe(dict.fromkeys(["a", "b", "d/master", "d/tmp/1"], b"bytes"))
    for name in "ab":
        folder.mv(name, "archive/")
    folder.rm("d/*/", recursive=True)
    assert folder.find("") == ["archive/a", "archive/b", "d/master"]


def test_p5_a_transaction_may_have_more_files_than_its_client_has_slots(client, bucket):
    fs = fsspec.filesystem("kh", connections=1)
    fs.pipe(f"{bucket}/input", large := bytes(1 << 20))
    bodies = {f"{bucket}/out/{it}": os.urandom(it * 1000) for it in range(200)}
    with fs.transaction:
        for path, body in bodies.items():
            with fs.open(path, "wb") as file:
                file.writelines([body[:70_000], body[70_000:]])
        assert fs.cat(f"{bucket}/input") == large and not fs.exists(f"{bucket}/out")
    assert fs.cat(list(bodies)) == bodies


def test_a_disk_that_fills_spoils_no_transaction_whose_files_are_closed(fs, bucket):
    script = f"""if True:
        import contextlib, fsspec, resource
        fs, other = [fsspec.filesystem("kh", skip_instance_cache=True) for _ in range(2)]
        with fs.transaction:
            for it in range(70):
                with fs.open("{bucket}/" + str(it), "wb") as file:
                    file.writelines([bytes(70_000), b"tail"])
            resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
            with contextlib.suppress(OSError), other.transaction:
                other.open("{bucket}/large", "wb").write(bytes(70_000))
                raise AssertionError
    """
    run(sys.executable, "-B", "-c", script)
    assert list(fs.cat(fs.find(bucket)).values()) == [bytes(70_000) + b"tail"] * 70


@pytest.mark.parametrize("layer", LAYERS)
def test_arguments_are_taken_in_the_order_that_fsspec_documents(fs, bucket, tmp_path, layer):
    (tmp_path / "deep").mkdir()
    for name in ["a", "b", "deep/c"]:
        (tmp_path / name).write_text("new")
        fs.pipe(f"{bucket}/tree/{name}", b"old")
    above, callback = fsspec.url_to_fs(f"{layer}kh://{bucket}")[0], fsspec.callbacks.Callback()

    above.copy(f"{bucket}/tree/", f"{bucket}/copy/", True, 1, "raise")
    above.put(f"{tmp_path}/", f"{bucket}/put/", True, callback, 1)
    above.rm(f"{bucket}/tree", True, 1)
    above.put_file(f"{tmp_path}/a", f"{bucket}/file", callback)
    left = ["copy/a", "copy/b", "file", "put/a", "put/b", "tree/deep/c"]
    assert fs.find(bucket) == [f"{bucket}/{it}" for it in left]

    # The order of its coroutines.
    with pytest.raises(TypeError):
        above.copy(f"{bucket}/put/", f"{bucket}/copy/", True, "raise")
    with pytest.raises((TypeError, AttributeError)):
        above.put_file(f"{tmp_path}/a", f"{bucket}/copy/a", "create")
    assert fs.cat(f"{bucket}/copy/a") == b"old"


@pytest.mark.parametrize("names", [["a"], ["deep/a", "deep/b"]])
def test_a_depth_puts_no_file_in_its_folders_place(fs, bucket, tmp_path, names):
    (tmp_path / "tree/deep").mkdir(parents=True)
    for name in names:
        (tmp_path / "tree" / name).write_text("new")
        fs.pipe(f"{bucket}/tree/{name}", b"new")
    before = fs.find(bucket)
    for transfer, source, dest in [
        (fs.copy, bucket, bucket),
        (fs.mv, bucket, bucket),
        (fs.put, tmp_path, bucket),
        (fs.get, bucket, tmp_path),
    ]:
        with pytest.raises(ValueError, match="its folder's place"):
            transfer(f"{source}/tree/", f"{dest}/out/", recursive=True, maxdepth=2)
    assert fs.find(bucket) == before and os.listdir(tmp_path) == ["tree"]
