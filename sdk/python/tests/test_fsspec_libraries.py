"""pandas, pyarrow and DuckDB, writing as their users do."""

import contextlib
import gc
import io
import uuid
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import duckdb
import fsspec
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from conftest import TIMEOUT_S

ROWS = 300_000
TABLE = pa.table({"n": range(1000), "part": [it % 8 for it in range(1000)]})


needs_pandas = pytest.mark.skipif(
    fsspec.__version__.startswith("2025.2."), reason="pandas refuses this fsspec"
)


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("kh")


@needs_pandas
@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "a.csv.zip", "a.parquet", "a.json"])
def test_pandas_saves_even_from_a_handler(bucket, name):
    url, kind, frame = f"kh://{bucket}/{name}", name.split(".")[1], TABLE.to_pandas()
    read, write = getattr(pd, f"read_{kind}"), getattr(frame, f"to_{kind}")
    with pytest.raises(FileNotFoundError):
        read(url)
    try:
        raise FileNotFoundError
    except FileNotFoundError:
        write(url)
    assert list(read(url)["n"]) == list(frame["n"])


@needs_pandas
def test_p2_c_pandas_saves_nothing_if_it_fails(old):
    class Unprintable:
        def __str__(self):
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        pd.DataFrame([1, Unprintable()]).to_csv("kh://{}/{}".format(*old), chunksize=1)


def test_pyarrow_saves(fs, bucket):
    pq.write_table(TABLE, f"{bucket}/table", filesystem=fs)
    writer = pq.ParquetWriter(f"{bucket}/by-hand", TABLE.schema, filesystem=fs)
    writer.write(TABLE)
    writer.close()
    for name in ["table", "by-hand"]:
        assert pq.read_table(f"{bucket}/{name}", filesystem=fs) == TABLE
    with fs.open(f"{bucket}/csv", "wb") as file:
        pyarrow.csv.write_csv(TABLE, file)
    assert pyarrow.csv.read_csv(fs.open(f"{bucket}/csv")) == TABLE
    ds.write_dataset(TABLE, f"{bucket}/set", format="ipc", partitioning=["part"], filesystem=fs)
    assert ds.dataset(f"{bucket}/set", format="ipc", filesystem=fs).count_rows() == len(TABLE)


def test_p2_c_pyarrow_saves_nothing_if_its_job_fails(fs, old):
    writer = pq.ParquetWriter("/".join(old), TABLE.schema, filesystem=fs)
    with pytest.raises(ZeroDivisionError), writer:
        writer.write(TABLE)
        raise ZeroDivisionError


@pytest.fixture(params=[1, 4])
def database(fs, request):
    database = duckdb.connect(config={"threads": request.param})
    database.register_filesystem(fs)
    database.execute(f"create table t as select range n from range({ROWS})")
    return database


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_duckdb_saves_in_a_transaction_on_whichever_threads(fs, database, bucket, kind):
    url = f"kh://{bucket}/a.{kind}"
    for less in range(6):
        with fs.transaction:
            database.execute(f"copy (select 'replaced' n) to '{url}'")
            database.execute(f"copy (from t where n >= {less}) to '{url}'")
        assert database.sql(f"select count(*) from '{url}'").fetchall() == [(ROWS - less,)]
    assert fs.find(bucket) == [f"{bucket}/a.{kind}"]
    with fs.transaction:
        how = f"format {kind}, partition_by p, overwrite_or_ignore"
        database.execute(f"copy (select n, n % 3 p from t) to 'kh://{bucket}/set' ({how})")
    parts = f"kh://{bucket}/set/*/*.{kind}"
    assert database.sql(f"select count(*) from '{parts}'").fetchall() == [(ROWS,)]


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_p2_c_duckdb_never_saves_a_part_even_for_a_moment(client, fs, database, kind):
    def copy(query, name, error):
        with pytest.raises(Exception, match=error):
            database.execute(f"copy ({query}) to 'kh://{bucket}/{name}' (format {kind})")

    bucket = f"fed-{uuid.uuid4()}"
    client.create_bucket(bucket, feed=True)
    client.put(bucket, "old", b"old")
    changes = client.watch(bucket)
    failing = f"select if(n = {ROWS - 1}, error('half way'), n) from t"
    for name in ["old", "new"] * 3:
        copy(failing, name, "half way")
        # Its close is the same, so this is refused too.
        copy("from t", name, "fs.transaction")
        with fs.transaction:
            copy(failing, name, "half way")
    client.put(bucket, "last", b"")
    assert next(changes).name == "last"


def test_a_job_that_opens_and_closes_through_one_helper_is_not_taken_for_duckdb(fs, bucket):
    def retried(call, *arguments):
        return call(*arguments)

    retried(retried(fs.open, f"{bucket}/a", "wb").close)
    assert fs.find(bucket) == [f"{bucket}/a"]


@needs_pandas
@pytest.mark.parametrize(
    "name",
    [
        "a.csv.bz2",
        "a.csv.xz",
        "a.csv.tar",
        "a.json.gz",
        "a.feather",
        "a.orc",
        "a.pickle",
        "a.stata",
    ],
)
def test_pandas_replaces_an_object_in_its_other_formats(fs, bucket, name):
    url, kind = f"kh://{bucket}/{name}", name.split(".")[1]
    for rows, block in [(3, contextlib.nullcontext()), (4, fs.transaction)]:
        fs.pipe(url, b"old")
        with block:
            getattr(pd.DataFrame({"n": range(rows)}), f"to_{kind}")(url)
        assert list(getattr(pd, f"read_{kind}")(url)["n"]) == list(range(rows))


@pytest.mark.parametrize("how", [{"compression": "gzip"}, {"buffer_size": 65536}])
@pytest.mark.filterwarnings("ignore")
def test_p2_c_an_arrow_stream_that_a_failed_job_has_dropped_is_not_saved(fs, old, how):
    path, arrows = "/".join(old), pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs))
    arrows.open_output_stream(path, **how).write(b"half")
    pa.output_stream(fs.open(path, "wb"), **how).write(b"half")
    gc.collect()
    for make in [
        lambda: arrows.open_output_stream(f"{path}-new", **how),
        lambda: pa.output_stream(arrows.open_output_stream(f"{path}-new"), **how),
        lambda: pa.output_stream(fs.open(f"{path}-new", "wb"), **how),
    ]:
        for size in [0, 4, 1 << 20]:
            with pytest.raises(RuntimeError, match="with fs.open"), fs.transaction:
                make().write(bytes(size))
    assert not fs.exists(f"{path}-new")
    with fs.open(f"{path}-2", "wb") as file, pa.output_stream(file, **how) as stream:
        stream.write(b"whole")
    assert fs.open(f"{path}-2", compression=how.get("compression")).read() == b"whole"


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("wrap", [io.BufferedWriter, io.TextIOWrapper])
def test_p2_c_a_dropped_wrapper_of_an_arrow_stream_saves_nothing(fs, old, wrap):
    stream = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs)).open_output_stream("/".join(old))
    stream.write(b"half")
    wrap(stream)
    assert stream.closed


@pytest.mark.parametrize(
    ("target", "name", "how"),
    [
        ("a", "a", "use_tmp_file false"),
        ("a", "a/data_0.csv", "per_thread_output, overwrite_or_ignore"),
    ],
)
def test_p2_c_a_failed_copy_straight_onto_an_object_leaves_it(
    fs, database, bucket, target, name, how
):
    fs.pipe(f"{bucket}/{name}", b"old")
    failing = f"select if(n = {ROWS - 1}, error('half way'), n) from t"
    with contextlib.suppress(RuntimeError), fs.transaction, pytest.raises(duckdb.Error):
        database.execute(f"copy ({failing}) to 'kh://{bucket}/{target}' (format csv, {how})")
    assert fs.cat(fs.find(bucket)) == {f"{bucket}/{name}": b"old"}


def test_a_copy_that_was_refused_succeeds_in_a_transaction(fs, database, bucket):
    copy = f"copy (from range(9)) to 'kh://{bucket}/a.parquet'"
    with contextlib.suppress(Exception):
        database.execute(copy)
    with fs.transaction:
        database.execute(copy)
    assert fs.find(bucket) == [f"{bucket}/a.parquet"]


def test_duckdb_writes_in_the_transaction_of_its_own_caller(fs, database, bucket):
    def export(name):
        copy = f"copy (select n, n % 3 p from t) to 'kh://{bucket}/{name}' (partition_by p, append)"
        with contextlib.nullcontext() if name == "bare" else fs.transaction:
            together.wait()
            try:
                database.cursor().execute(copy)
            finally:
                together.wait()
            assert name != "failed"

    together = Barrier(3, timeout=TIMEOUT_S)
    with ThreadPoolExecutor(3) as pool:
        sound, failed, bare = [pool.submit(export, it) for it in ["sound", "failed", "bare"]]
    sound.result()
    assert isinstance(failed.exception(), AssertionError) and "transaction" in str(bare.exception())
    assert fs.ls(bucket, detail=False) == [f"{bucket}/sound"] and len(fs.find(bucket)) == 3


def test_pyarrows_other_writers_and_a_jobs_own_close_save(fs, bucket, tmp_path):
    def end(text):
        with text:
            assert text.writable()

    file, groups = fs.open(f"{bucket}/part", "wb"), []
    pq.write_table(TABLE, file, metadata_collector=groups)
    file.close()
    pq.write_metadata(TABLE.schema, f"{bucket}/_metadata", metadata_collector=groups, filesystem=fs)
    assert pq.read_metadata(f"{bucket}/_metadata", filesystem=fs).num_rows == len(TABLE)
    end(fs.open(f"{bucket}/text", "w"))
    (tmp_path / "a").write_text("a")
    pyarrow.fs.copy_files(
        str(tmp_path), f"{bucket}/out", destination_filesystem=fs, use_threads=False
    )
    assert fs.find(bucket) == [f"{bucket}/{it}" for it in ["_metadata", "out/a", "part", "text"]]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("buffer_size", [None, 1, 9, 65536])
@pytest.mark.parametrize("kind", [pq.ParquetWriter, pa.ipc.new_file])
def test_p2_c_the_end_mark_of_a_dropped_writer_saves_nothing(fs, old, kind, buffer_size):
    arrows = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs))
    stream = arrows.open_output_stream("/".join(old), buffer_size=buffer_size)
    kind(stream, TABLE.schema).write(TABLE)
    with pytest.raises(RuntimeError, match="with fs.open"):
        stream.close()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("rows", [b"", b"half"])
def test_p2_c_a_dropped_stream_is_not_taken_for_the_text_wrapper_before_it(fs, old, rows):
    for text in [io.TextIOWrapper(fs.open("/".join(old), "wb")), fs.open("/".join(old), "w")]:
        text.write("header")
        pa.output_stream(text.detach(), buffer_size=65536).write(rows)


def test_what_arrow_writes_with_no_end_mark_needs_a_block(fs, old):
    file = fs.open("/".join(old), "wb")
    pyarrow.csv.write_csv(TABLE, file)
    with pytest.raises(RuntimeError, match="with fs.open"):
        file.close()
    with fsspec.open(url := f"kh://{old[0]}/csv", "wb") as file:
        pyarrow.csv.write_csv(TABLE, file)
    assert pyarrow.csv.read_csv(fs.open(url)) == TABLE
    with fsspec.open_files(f"{url}-*", "wb", num=1) as [file]:
        pyarrow.csv.write_csv(TABLE, file)
    with pytest.raises(KeyError), fsspec.open_files(f"{url}-*", "wb", num=1) as [file]:
        pyarrow.csv.write_csv(TABLE[:1], file)
        raise KeyError
    assert pyarrow.csv.read_csv(fs.open(f"{url}-0")) == TABLE


@needs_pandas
@pytest.mark.filterwarnings("ignore")
def test_pandas_saves_the_first_version_of_feather(bucket):
    TABLE.to_pandas().to_feather(url := f"kh://{bucket}/a", version=1)
    assert len(pd.read_feather(url)) == len(TABLE)


def test_duckdb_neither_overtakes_a_transactions_write_nor_is_overtaken(fs, database, bucket):
    fs.pipe(f"{bucket}/old.csv", b"old")
    with fs.transaction:
        database.execute(f"copy (from t) to 'kh://{bucket}/new.csv'")
        with pytest.raises(RuntimeError, match="transaction ends"):
            fs.cp(f"{bucket}/old.csv", f"{bucket}/new.csv")
        fs.pipe(f"{bucket}/old.csv", b"earlier")
        with pytest.raises(RuntimeError, match="transaction ends"):
            fs.mv(f"{bucket}/new.csv", f"{bucket}/old.csv")
        fs.mv(f"{bucket}/new.csv", f"{bucket}/new.csv")
        for _ in range(10):
            with pytest.raises(Exception, match="transaction ends"):
                database.execute(f"copy (from t) to 'kh://{bucket}/old.csv'")
    assert fs.find(bucket) == [f"{bucket}/new.csv", f"{bucket}/old.csv"]
