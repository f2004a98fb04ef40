"""fsspec's own suite, and what it leaves out."""

import os
import pickle
import posixpath

import fsspec
import pytest
from conftest import noise
from fsspec.tests import abstract


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("kh")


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
