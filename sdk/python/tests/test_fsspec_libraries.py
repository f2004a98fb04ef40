"""pandas, pyarrow and DuckDB, writing as their users do."""

import duckdb
import fsspec
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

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


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_duckdb_saves_on_whichever_threads_and_leaves_nothing_if_it_fails(fs, old, kind):
    database, bucket = duckdb.connect(config={"threads": 4}), old[0]
    database.register_filesystem(fs)
    database.execute(f"create table t as select range n from range({ROWS})")
    url = f"kh://{bucket}/a.{kind}"
    for _ in range(6):
        database.execute(f"copy t to '{url}'")
    assert database.sql(f"select count(*) from '{url}'").fetchall() == [(ROWS,)]
    failing = f"select if(n = {ROWS - 1}, error('half way'), n) from t"
    for name in ["old", "new"]:
        with pytest.raises(duckdb.Error, match="half way"):
            database.execute(f"copy ({failing}) to 'kh://{bucket}/{name}' (format {kind})")
    assert fs.find(bucket) == [f"{bucket}/a.{kind}", f"{bucket}/old"]
