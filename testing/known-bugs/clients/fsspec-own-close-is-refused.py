"""Sound jobs whose own close() saved at 195dfb0a are refused.

Right: each is saved. Control: each job in a plain `with fs.open(...)`.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    import pandas
    import pyarrow
    import pyarrow.parquet as pq

    frame = pandas.DataFrame({"a": [1]})

    def pandas_then_close(path):
        file = fs.open(path, "wb")
        frame.to_parquet(file)
        file.close()

    def write_metadata(path):
        table, parts = pyarrow.table(frame), []
        pq.write_table(table, path + ".part", filesystem=fs, metadata_collector=parts)
        pq.write_metadata(table.schema, good := str(cluster.work / "m"), metadata_collector=parts)
        fs.put_file(good, path)
        try:
            pq.write_metadata(table.schema, path, metadata_collector=parts, filesystem=fs)
        finally:
            print("_metadata had 1 row, and has", pq.read_metadata(path, filesystem=fs).num_rows)

    def text_file_with_in_a_helper(path):
        def helper(file):
            with file:
                file.write("new")

        helper(fs.open(path, "w"))

    def text_file_is_asked_if_writable(path):
        with fs.open(path, "w") as file:
            assert file.writable()
            file.write("new")

    def control(path):
        with fs.open(path, "wb") as file:
            frame.to_parquet(file)

    jobs = (
        pandas_then_close,
        write_metadata,
        text_file_with_in_a_helper,
        text_file_is_asked_if_writable,
    )
    refused = []
    for job in [control] if scene.CONTROL else jobs:
        try:
            job(f"b/{job.__name__}")
        except RuntimeError:
            refused.append(job.__name__)
    return refused and f"refused: {refused}"


scene.main(scenario)
