"""In a transaction, as the README now advises, the dropped Arrow stream of a failed step is saved.

Promise 119. Right: half.gz is not saved. Control: the error leaves the transaction.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    import contextlib
    import gzip

    import pyarrow.fs

    arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs))

    def step():
        stream = arrow.open_output_stream("b/half.gz")
        stream.write(b"first half")
        stream.write(b"second half %d" % (1 // 0))
        stream.close()

    with contextlib.suppress(Exception), fs.transaction:
        try:
            step()
        except ZeroDivisionError:
            if scene.CONTROL:
                raise
    return fs.exists("b/half.gz") and f"saved {gzip.decompress(fs.cat('b/half.gz'))}"


scene.main(scenario)
