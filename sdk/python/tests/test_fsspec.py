"""fsspec's own suite, and what it leaves out."""

import asyncio
import ctypes
import gzip
import os
import pickle
import posixpath
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import contains

import fsspec
import keelhaul
import pytest
from conftest import noise, run
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.tests import abstract


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("kh")


@pytest.fixture
def unreachable(cluster):
    """The config of a client that no gateway answers."""
    config = cluster.folder / "unreachable.toml"
    config.write_text(re.sub(r"127\.0\.0\.1:\d+", "127.0.0.1:1", cluster.config.read_text()))
    return config


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, fs):
        return fs

    @pytest.fixture
    def fs_path(self, bucket):
        return bucket

    @pytest.fixture
    def fs_join(self):
        return posixpath.join

    @pytest.fixture
    def supports_empty_directories(self):
        return False


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


def test_ranges_are_slices(fs, bucket):
    fs.pipe(f"{bucket}/a", b"01234")
    for start in [None, 0, 2, 5, 9, -2, -9]:
        for end in [None, 0, 3, 9, -1]:
            assert fs.cat_file(f"{bucket}/a", start, end) == b"01234"[start:end]


def test_p4_e_a_file_keeps_its_version_even_when_pickled(fs, bucket):
    body = noise(100_000)
    fs.pipe(f"{bucket}/a", body)
    with fs.open(f"{bucket}/a", block_size=1000) as file:
        assert file.read(10) == body[:10]
        fs.pipe(f"{bucket}/a", b"replaced")
        assert pickle.loads(pickle.dumps(file)).read() == file.read() == body[10:]


def test_p2_c_a_block_that_raises_saves_nothing(fs, bucket):
    with pytest.raises(ZeroDivisionError), fsspec.open(f"kh://{bucket}/a", "w") as file:
        file.write("half")
        raise ZeroDivisionError
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.write_text(f"{bucket}/b", "discarded")
        raise ZeroDivisionError
    with fs.transaction:
        fs.write_text(f"{bucket}/c", "kept")
        assert fs.ls(bucket) == []
    assert fs.cat(f"{bucket}/*") == {f"{bucket}/c": b"kept"}


def test_exclusive_creation_loses_a_race(fs, bucket):
    with pytest.raises(FileExistsError), fs.open(f"{bucket}/a", "xb"):
        fs.pipe(f"{bucket}/a", b"first")
    assert fs.cat(f"{bucket}/a") == b"first"


def test_no_name_leads_out_of_a_folder(client, fs, bucket, tmp_path):
    client.put(bucket, "in/fine", b"")
    client.put(bucket, "in/../escaped", b"")
    with pytest.raises(ValueError):
        fs.get(f"{bucket}/in/", f"{tmp_path}/out/", recursive=True)
    assert set(os.listdir(tmp_path)) <= {"out"}


def test_folders_markers_and_buckets(client, fs, bucket):
    for name in ["marked/", "deep/er/a"]:
        client.put(bucket, name, b"")
    assert fs.ls(bucket, detail=False) == [f"{bucket}/deep", f"{bucket}/marked"]
    assert (fs.ls(f"{bucket}/marked"), fs.find(bucket)) == ([], [f"{bucket}/deep/er/a"])
    with pytest.raises(FileNotFoundError):
        fs.rm(f"{bucket}/missing")
    fs.rm(bucket, recursive=True)
    fs.rmdir(bucket)
    assert not fs.exists(bucket)
    fs.makedirs(bucket, exist_ok=True)
    assert bucket in fs.ls("", detail=False)


def test_a_move_removes_only_what_it_has_copied(client, fs, bucket):
    names = ["in/a", "in/b", "in/deep/b", "in/in/a"]
    fs.pipe({f"{bucket}/{name}": name.encode() for name in names})
    before = fs.cat(bucket, recursive=True, on_error="omit")
    fs.mv(f"kh://{bucket}/in/a", f"{bucket}/in/a")
    fs.mv(f"{bucket}/in/a", f"{bucket}/in/")
    with pytest.raises(ValueError):
        fs.mv(f"{bucket}/in/", f"{bucket}/", recursive=True)
    assert fs.cat(bucket, recursive=True, on_error="omit") == before

    fs.mv(f"{bucket}/in", f"{bucket}/in/old", recursive=True)
    assert fs.find(bucket) == [f"{bucket}/in/old/{name[3:]}" for name in names]
    fs.mv(f"{bucket}/in/old/", f"{bucket}/top/", recursive=True, maxdepth=1)
    client.put(bucket, "in/old/deep/", b"")
    fs.mv(f"{bucket}/in/old/deep", f"{bucket}/deep", recursive=True)
    assert [it.name for it in client.list(bucket)] == ["deep/b", "in/old/in/a", "top/a", "top/b"]


def test_a_copy_to_a_missing_bucket_fails(fs, bucket):
    fs.pipe(f"{bucket}/in/a", b"")
    with pytest.raises(OSError, match="bucket not found"):
        fs.copy(f"{bucket}/in", "nowhere/out", recursive=True)


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize(("mode", "data"), [("b", b"new"), ("t", "new")])
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_p2_c_a_compressed_write_is_saved_if_it_ends_well(fs, bucket, compression, mode, data):
    def opened(name):
        return fs.open(f"{bucket}/{name}", f"w{mode}", compression=compression)

    with opened("plain") as file:
        file.write(data)
    with fs.transaction, opened("deferred") as file:
        file.write(data)
    with pytest.raises(ZeroDivisionError), opened("raised") as file:
        file.write(data)
        raise ZeroDivisionError
    assert fs.find(bucket) == [f"{bucket}/deferred", f"{bucket}/plain"]
    with pytest.warns(RuntimeWarning, match="aborted"):
        opened("dropped").write(data)
    assert not fs.exists(f"{bucket}/dropped")
    for name in fs.find(bucket):
        with fs.open(name, f"r{mode}", compression=compression) as file:
            assert file.read() == data


@pytest.mark.parametrize("sources", [["hd/1", "sd/1"], ["hd", "sd"], ["done/1", "hd/1"]])
def test_a_move_refuses_two_sources_with_one_destination(fs, bucket, sources):
    before = {f"{bucket}/{folder}/1": folder.encode() for folder in ["done", "hd", "sd"]}
    fs.pipe(before)
    with pytest.raises(ValueError, match="both"):
        fs.mv([f"{bucket}/{it}" for it in sources], f"{bucket}/done/", recursive=True)
    assert fs.cat(fs.find(bucket)) == before


def test_p4_g_a_version_has_its_own_size(fs, bucket):
    path = f"{bucket}/a"
    fs.pipe(path, b"0123456789")
    version = fs.info(path)["version"]
    for replace in [lambda: fs.pipe(path, b"new"), lambda: fs.rm(path)]:
        replace()
        with fs.open(path, version=version) as file:
            assert (file.read(), file.details["version"]) == (b"0123456789", version)
        assert fs.cat_file(path, -4, -1, version=version) == b"678"


@pytest.mark.parametrize(
    "search",
    [
        lambda fs, top: fs.glob(f"{top}/*/*"),
        lambda fs, top: fs.du(top, maxdepth=2),
        lambda fs, top: list(fs.walk(top)),
    ],
)
def test_p4_a_a_folder_that_cannot_be_listed_is_not_an_empty_one(unreachable, fs, bucket, search):
    fs.pipe({f"{bucket}/{folder}/a": b"" for folder in ["early", "late"]})

    class Unlucky(type(fs)):
        """No gateway can be reached while it lists one of the folders."""

        async def _ls(self, path, **options):
            self.client = cut_off if path.endswith("late") else fs.client
            try:
                return await super()._ls(path, **options)
            finally:
                self.client = fs.client

    cut_off = keelhaul.AsyncClient(unreachable, timeout=0.1)
    with pytest.raises(keelhaul.Unavailable):
        search(Unlucky(skip_instance_cache=True), bucket)


def test_p2_c_a_transaction_does_not_save_a_file_that_is_still_open(fs, bucket):
    with pytest.raises(ValueError, match="closed"), fs.transaction:
        file = fs.open(f"{bucket}/a", "w")
        file.write("held back by the wrapper")
    assert fs.ls(bucket) == []
    fs.write_text(f"{bucket}/later", "the transaction is over")
    assert fs.find(bucket) == [f"{bucket}/later"]


@pytest.mark.parametrize(
    "call",
    [
        lambda fs, a, b: fs.mv(a, b, if_absent=True),
        lambda fs, a, b: fs.mv(a, b, idempotency_key="k"),
        lambda fs, a, b: fs.cp(a, b, mode="create"),
        lambda fs, a, b: fs.cp(a, b, version=999),
        lambda fs, a, b: fs.pipe_file(b, b"more", mode="append"),
        lambda fs, a, b: fs.pipe_file(b, b"plain", compression="gzip"),
        lambda fs, a, b: fs.rm(a, if_version=999),
        lambda fs, a, b: fs.rm([a, b], idempotency_key="k"),
        lambda fs, a, b: fs.rm_file(a, if_version=999),
        lambda fs, a, b: fs.cat_file(a, if_version=999),
        lambda fs, a, b: fs.open(a, if_version=999),
        lambda fs, a, b: fs.mv([a, b], [f"{a}2"]),
        lambda fs, a, b: fs.cp([a, b], f"{a}2/"),
    ],
)
def test_what_is_asked_for_is_honoured_or_refused(fs, bucket, call):
    before = {f"{bucket}/{folder}/1": folder.encode() for folder in "ab"}
    fs.pipe(before)
    with pytest.raises((OSError, ValueError)):
        call(fs, *before)
    assert fs.cat(fs.find(bucket)) == before


def test_a_key_and_a_version_are_honoured(fs, bucket, tmp_path):
    fs.pipe(path := f"{bucket}/a", b"first")
    version = fs.info(path)["version"]
    for is_repeat in [False, True]:
        fs.rm(path, idempotency_key="k")
        assert fs.exists(path) == is_repeat
        fs.pipe(path, b"later")
    fs.get_file(path, str(tmp_path / "a"), version=version)
    assert (tmp_path / "a").read_bytes() == b"first"


def test_no_file_is_left_out_of_a_transfer_in_silence(fs, bucket, tmp_path):
    for folder in ["hd", "sd"]:
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "1").write_text(folder)
        fs.pipe(f"{bucket}/{folder}/1", b"")
    with pytest.raises(ValueError, match="both"):
        fs.put([f"{tmp_path}/hd", f"{tmp_path}/sd"], f"{bucket}/up/", recursive=True)
    with pytest.raises(ValueError, match="both"):
        fs.get([f"{bucket}/hd", f"{bucket}/sd"], f"{tmp_path}/down/", recursive=True)
    (tmp_path / "hd/link").symlink_to("../sd")
    with pytest.raises(ValueError, match="link"):
        fs.put(f"{tmp_path}/hd", f"{bucket}/up/", recursive=True)
    assert not fs.exists(f"{bucket}/up") and not (tmp_path / "down").exists()


@pytest.mark.parametrize(
    ("source", "options"),
    [("in", {"recursive": True, "maxdepth": 2}), ("in/**/*.ts", {}), ("in/*/*.ts", {})],
)
def test_a_depth_or_a_pattern_leaves_no_file_out_in_silence(fs, bucket, tmp_path, source, options):
    for name in ["in/0.ts", "in/1.ts", "in/hd/2.ts", "elsewhere/3.ts"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(name)
    (tmp_path / "in/sd").symlink_to("../elsewhere")
    with pytest.raises(ValueError, match="link"):
        fs.put(f"{tmp_path}/{source}", f"{bucket}/up/", **options)
    assert not fs.exists(f"{bucket}/up")
    # None of these asks for what is behind the link.
    fs.put(f"{tmp_path}/in/", f"{bucket}/up/", recursive=True, maxdepth=1)
    fs.put(f"{tmp_path}/in/h*/*.ts", f"{bucket}/up/")
    assert fs.find(f"{bucket}/up") == [f"{bucket}/up/{number}.ts" for number in range(3)]


@pytest.mark.parametrize(("source", "shut", "mode"), [("in", "in/hd", 0o444), ("in/*/*", "far", 0)])
def test_a_folder_that_is_partly_shut_is_not_passed_over(fs, bucket, tmp_path, source, shut, mode):
    def drop_capabilities():
        # Then modes bind root too, on this thread alone.
        version_3 = (ctypes.c_uint32 * 2)(0x20080522, 0)
        assert ctypes.CDLL(None).capset(version_3, (ctypes.c_uint32 * 6)()) == 0

    for name in ["in/hd/1", "far/sd/2"]:
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(name)
    if shut == "far":
        (tmp_path / "in/sd").symlink_to("../far/sd")
    (tmp_path / shut).chmod(mode)
    put = fs._put(f"{tmp_path}/{source}", f"{bucket}/up/", recursive=True)
    with ThreadPoolExecutor(1, initializer=drop_capabilities) as pool:
        error = pool.submit(asyncio.run, put).exception()
    (tmp_path / shut).chmod(0o755)
    assert isinstance(error, PermissionError)


@pytest.mark.parametrize("method", ["put", "get", "copy", "mv"])
def test_a_name_with_brackets_is_not_left_out_in_silence(fs, bucket, tmp_path, method):
    for name in ["a[1]", "b"]:
        (tmp_path / name).write_text(name)
        fs.pipe_file(f"{bucket}/{name}", b"")
    source = tmp_path if method == "put" else bucket
    dest = f"{tmp_path if method == 'get' else bucket}/to/"
    with pytest.raises(ValueError, match="pattern"):
        getattr(fs, method)([f"{source}/a[1]", f"{source}/b"], dest)
    getattr(fs, method)([f"{source}/a[[]1]", f"{source}/[b]"], dest)
    arrived = (tmp_path / "to").iterdir() if method == "get" else fs.find(dest)
    assert sorted(map(str, arrived)) == [f"{dest}a[1]", f"{dest}b"]


def test_a_name_with_brackets_does_not_remove_another(fs, bucket):
    names = [f"{bucket}/in/a1", f"{bucket}/in/a[1]"]
    fs.pipe(dict.fromkeys(names, b""))
    with pytest.raises(ValueError, match="pattern"):
        fs.rm(names[1])
    assert fs.find(bucket) == names
    fs.rm(f"{bucket}/in/*", recursive=True)
    assert fs.find(bucket) == []


def test_p4_e_all_the_ranges_of_one_call_are_of_one_version(client, fs, bucket):
    class Overtaken(type(fs)):
        async def _cat_file(self, path, **options):
            found = await super()._cat_file(path, **options)
            client.put(bucket, "a", b"new")
            return found

    fs.pipe(f"{bucket}/a", b"old")
    paths = [f"{bucket}/{name}" for name in ["a", "a", "gone", "gone"]]
    found = Overtaken(skip_instance_cache=True).cat_ranges(paths, 0, 2, batch_size=1)
    assert found[:2] == [b"ol", b"ol"] and all(
        isinstance(it, keelhaul.NotFound) for it in found[2:]
    )


def test_touch_does_not_empty_what_is_written_meanwhile(client, fs, bucket, monkeypatch):
    monkeypatch.setattr(fs, "exists", lambda _: False)
    fs.touch(f"{bucket}/new", truncate=False)
    client.put(bucket, "a", b"just written")
    with pytest.raises(NotImplementedError):
        fs.touch(f"{bucket}/a", truncate=False)
    assert fs.cat(fs.find(bucket)) == {f"{bucket}/a": b"just written", f"{bucket}/new": b""}


@pytest.mark.parametrize("key", ["a*", "a?", "a[1]"])
def test_a_mappings_key_is_no_pattern(fs, bucket, key):
    mapping = fs.get_mapper(f"{bucket}/m")
    mapping.setitems({key: b"its own", "a1": b"another's"})
    assert mapping[key] == b"its own"
    assert mapping.getitems([key, "a1"]) == {key: b"its own", "a1": b"another's"}
    mapping.delitems([key])
    assert dict(mapping) == {"a1": b"another's"} and mapping.get(key) is None
    assert mapping.getitems([key], on_error="omit") == {}
    assert isinstance(mapping.getitems([key], on_error="return")[key], KeyError)

    fs.pipe({f"{bucket}/{key}/x": b"", f"{bucket}/a1/x": b""})
    fs.get_mapper(f"{bucket}/{key}").clear()
    assert fs.find(bucket) == [f"{bucket}/a1/x", f"{bucket}/m/a1"]


@pytest.mark.parametrize("folder", ["a*", "a?", "a[1]"])
def test_the_folder_beneath_a_mapping_is_no_pattern(fs, bucket, folder):
    mapping = fsspec.filesystem("dir", path=f"{bucket}/{folder}", fs=fs).get_mapper("m")
    others = {f"{bucket}/a1/m/{key}": b"another's" for key in "xy"}
    fs.pipe(others)
    mapping.setitems({"x": b"", "y": b"its own"})
    mapping.delitems(["x"])
    assert fs.cat(fs.find(f"{bucket}/a1")) == others
    assert dict(mapping) == {"y": b"its own"}
    mapping.clear()
    assert fs.cat(fs.find(bucket)) == others


def test_a_mapping_does_not_take_an_outage_for_an_absence(fs, unreachable, bucket):
    mapping = fsspec.filesystem("kh", config=unreachable, timeout=0.1).get_mapper(f"{bucket}/m")
    for call in [mapping.clear, lambda: mapping.__delitem__("a")]:
        with pytest.raises(keelhaul.Unavailable):
            call()
    mapping = fs.get_mapper(f"{bucket}/m")
    mapping.clear()
    mapping.update(a=b"1", b=b"2")
    assert mapping.pop("a") == b"1" and list(mapping) == ["b"]
    with pytest.raises(KeyError):
        del mapping["a"]
    mapping.clear()
    assert fs.ls(bucket) == []


def test_a_compressed_file_from_an_open_file_is_saved_when_it_is_closed(fs, bucket):
    with fsspec.open(f"kh://{bucket}/a", "wb", compression="gzip").open() as file:
        file.write(b"new")
    assert gzip.decompress(fs.cat(f"{bucket}/a")) == b"new"


@pytest.mark.parametrize("layer", ["", "simplecache::", "dir::"])
def test_nor_does_a_mapping_that_fsspec_makes_itself(unreachable, bucket, layer):
    url = f"{layer}kh://{bucket}/m"
    made = fsspec.get_mapper(url, kh={"config": unreachable, "timeout": 0.1})
    for mapping in [made, pickle.loads(pickle.dumps(made))]:
        for call in [
            mapping.clear,
            partial(mapping.__delitem__, "a"),
            partial(contains, mapping, "a"),
        ]:
            with pytest.raises(keelhaul.Unavailable):
                call()
    mapping = fsspec.get_mapper(url)
    mapping.update(a=b"1", b=b"2")
    del mapping["a"]
    assert "b" in mapping and "a" not in mapping
    mapping.clear()
    assert not list(mapping)
    assert type(fsspec.get_mapper("memory://m")) is fsspec.FSMap


@pytest.mark.parametrize("cache", ["simplecache", "blockcache", "simplecache::filecache"])
def test_p4_a_a_cache_does_not_take_an_outage_for_an_absence(fs, unreachable, bucket, cache):
    url = f"{cache}::kh://{bucket}/a/b"
    cached, path = fsspec.url_to_fs(url, kh={"config": unreachable, "timeout": 0.1})
    for test in [cached.exists, cached.lexists, cached.isfile, cached.isdir]:
        with pytest.raises(keelhaul.Unavailable):
            test(path)
    with pytest.raises(keelhaul.Unavailable):
        list(cached.walk(path))
    fs.pipe_file(path, b"new")
    cached, _ = fsspec.url_to_fs(url)
    for name, answers in [("a/b", [1, 1, 0]), ("a", [1, 0, 1]), ("c", [0, 0, 0])]:
        tests = [cached.exists, cached.isfile, cached.isdir]
        assert [test(f"{bucket}/{name}") for test in tests] == answers
    assert [files for *_, files in cached.walk(f"{bucket}/a")] == [["b"]]
    other, path = fsspec.url_to_fs(f"{cache}::memory://nothing")
    assert not other.exists(path) and not list(other.walk(path))


class OwnCache(SimpleCacheFileSystem):
    pass


class OwnFolder(DirFileSystem):
    pass


@pytest.mark.parametrize("kind", [CachingFileSystem, SimpleCacheFileSystem, OwnCache])
def test_p4_a_nor_does_a_cache_that_is_built_from_its_class(unreachable, bucket, kind):
    options = {"config": unreachable, "timeout": 0.1}
    down, by_name = fsspec.filesystem("kh", **options), {"target_protocol": "kh"}
    by_name["target_options"] = options
    # fsspec will give this one again, and not build another.
    fsspec.filesystem("dir", path=bucket, **by_name)
    caches = [kind(fs=it) for it in [down, kind(fs=down), OwnFolder(bucket, down)]]
    in_folder = partial(kind, target_protocol="dir")
    caches += [kind(**by_name), in_folder(target_options={"path": bucket, **by_name})]
    for cache in [*caches, pickle.loads(pickle.dumps(caches[0]))]:
        assert isinstance(cache, kind)
        for test in [cache.exists, cache.isfile, cache.isdir]:
            with pytest.raises(keelhaul.Unavailable):
                test(f"{bucket}/a")
    assert type(in_folder(target_options={"path": "a", "target_protocol": "memory"})) is kind


def test_p4_a_nor_does_a_cache_that_is_built_before_our_module_is_imported(unreachable):
    script = f"""
import fsspec, keelhaul, pytest
options = dict(config={str(unreachable)!r}, timeout=0.1)
cache = fsspec.filesystem("filecache", target_protocol="kh", target_options=options)
pytest.raises(keelhaul.Unavailable, cache.exists, "b/a")
"""
    run(sys.executable, "-c", script)


@pytest.mark.parametrize("kind", [DirFileSystem, OwnFolder])
def test_p4_a_nor_does_a_mapping_on_a_folder_that_is_built_from_its_class(unreachable, kind):
    mapping = kind("b", fsspec.filesystem("kh", config=unreachable, timeout=0.1)).get_mapper("m")
    for call in [mapping.clear, partial(mapping.__delitem__, "a[1]")]:
        with pytest.raises(keelhaul.Unavailable):
            call()


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"new"), ("w", "new")])
def test_p2_c_a_cached_file_is_saved_only_by_a_block_that_ends_well(fs, bucket, cache, mode, data):
    url = f"{cache}::kh://{bucket}/a"
    cached, path = fsspec.url_to_fs(url)
    with pytest.raises(ZeroDivisionError), fsspec.open(url, mode) as file:
        file.write(data)
        raise ZeroDivisionError
    with pytest.raises((ZeroDivisionError, RuntimeError)), cached.open(path, mode) as file:
        file.write(data)
        raise ZeroDivisionError
    with pytest.raises(RuntimeError, match="cached"):
        cached.open(path, mode).close()
    # This one would put its files before it has flushed them.
    with pytest.raises(RuntimeError, match="cached"), fsspec.open_files([url], "wb") as files:
        files[0].write(b"new")
    with pytest.raises(RuntimeError, match="cached"):
        cached.open(path, mode, compression="gzip")
    with pytest.raises(RuntimeError, match="cached"):
        fsspec.open(url, mode, compression="gzip").open()
    assert fs.ls(bucket) == []
    with pytest.raises(FileNotFoundError):
        cached.open(path)
    with fsspec.open(url, mode, compression="gzip") as file:
        file.write(data)
    assert gzip.decompress(fs.cat(path)) == b"new"
    with fsspec.open(url, mode) as file:
        file.write(data)
    cached.pipe_file(f"{bucket}/b", b"new")
    assert fs.cat(f"{bucket}/*") == {f"{bucket}/a": b"new", f"{bucket}/b": b"new"}


def test_p2_c_two_caches_save_only_a_block_that_ends_well(fs, bucket):
    url = f"simplecache::filecache::kh://{bucket}/a"
    with pytest.raises(ZeroDivisionError), fsspec.open(url, "wb"):
        raise ZeroDivisionError
    with pytest.raises(RuntimeError, match="cached"):
        fsspec.open(url, "wb").open().close()
    assert fs.ls(bucket) == []
    with fsspec.open(url, "wb") as file:
        file.write(b"new")
    assert fs.cat(f"{bucket}/a") == b"new"


def test_p2_c_an_archive_is_not_left_to_a_finalizer(fs, bucket):
    for layer in ["", "simplecache::"]:
        with pytest.raises(ValueError, match="open file"):
            fsspec.open(f"zip://a::{layer}kh://{bucket}/a", "wb", zip={"mode": "w"})
    with fs.open(f"{bucket}/a", "wb") as file:
        archive = fsspec.filesystem("zip", fo=file, mode="w")
        archive.pipe_file("a", b"new")
        archive.close()
    with fsspec.open(f"zip://a::kh://{bucket}/a") as file:
        assert file.read() == b"new"


@pytest.mark.parametrize("verb", ["put", "copy"])
def test_p2_e_a_call_that_looks_first_does_not_go_on_after_its_resend_has_failed(
    fs, client, bucket, tmp_path, verb
):
    late, key = f"{bucket}-late", {"idempotency_key": "k"}
    (tmp_path / "a").write_bytes(b"1")
    client.put(bucket, "a", b"1")
    source = {"put": str(tmp_path / "a"), "copy": f"{bucket}/a"}[verb]

    class Delayed(type(fs)):
        async def _isdir(self, path):
            if late not in client.list_buckets():
                with pytest.raises(keelhaul.NotFound):
                    client.put(late, "z", b"1", **key)
                client.create_bucket(late)
            return await super()._isdir(path)

    with pytest.raises(keelhaul.OutcomeUnknown):
        getattr(Delayed(), verb)(source, f"{late}/z", **key)
    assert not fs.exists(f"{late}/z")
    getattr(fs, verb)(source, f"{late}/z", **key)


def test_o_14_a_source_that_is_not_found_says_nothing_of_its_key(fs, bucket):
    fs.pipe(f"{bucket}/x/a", b"1")
    copy = partial(fs.copy, f"{bucket}/x", f"{bucket}/y", recursive=True, idempotency_key="k")
    copy()
    fs.rm(f"{bucket}/x/a")
    with pytest.raises(keelhaul.OutcomeUnknown):
        copy()


def test_o_14_an_exclusive_open_with_a_key_gets_that_keys_result(fs, bucket):
    def write(key):
        with fs.open(f"{bucket}/a", "xb", idempotency_key=key) as file:
            file.write(b"1")

    write("k")
    write("k")
    with pytest.raises(FileExistsError):
        write("another")
    assert fs.info(f"{bucket}/a")["version"] == 1


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_an_exclusive_open_behind_a_cache_replaces_nothing(fs, bucket, cache):
    def write(name):
        with fsspec.open(f"{cache}::kh://{bucket}/{name}", "xb") as file:
            file.write(b"new")

    fs.pipe_file(f"{bucket}/taken", b"saved")
    write("free")
    with pytest.raises(FileExistsError):
        write("taken")
    assert fs.cat(fs.find(bucket)) == {f"{bucket}/free": b"new", f"{bucket}/taken": b"saved"}


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_a_caches_transaction_that_fails_saves_nothing(fs, bucket, cache):
    cached = fsspec.filesystem(cache, fs=fs, skip_instance_cache=True)
    with (
        pytest.raises(RuntimeError, match="saved only by"),
        cached.transaction,
        cached.open(f"{bucket}/a", "wb") as file,
    ):
        file.write(b"new")
    assert fs.find(bucket) == []
    assert not cached.exists(f"{bucket}/a")
    with (
        pytest.raises(RuntimeError, match="saved only by"),
        cached.open(f"{bucket}/a", "wb", autocommit=False) as file,
    ):
        file.write(b"new")
    assert fs.find(bucket) == []


def test_a_caches_transaction_that_defers_nothing_does_not_fail(fs, bucket):
    cached = fsspec.filesystem("simplecache", fs=fs, skip_instance_cache=True)
    fs.pipe_file(f"{bucket}/a", b"saved")
    with cached.transaction:
        cached.rm(f"{bucket}/a")
    assert fs.find(bucket) == []


def test_other_file_systems_are_left_as_they_are(fs):
    for patched in [fsspec.FSMap, CachingFileSystem, DirFileSystem]:
        assert "keelhaul" not in repr(
            [getattr(it, "__module__", "") for it in vars(patched).values()]
        )
    cache, _ = fsspec.url_to_fs("simplecache::memory://a")
    assert type(cache) is SimpleCacheFileSystem
    assert type(fsspec.url_to_fs("dir::memory://a")[0]) is DirFileSystem
