"""`with fs.open(path, "wb", compression="gzip")` ends with no error, and saves nothing."""

import gc
import gzip
import warnings

import scene

scene.use_python_sdk()
import fsspec


def scenario(cluster):
    warnings.simplefilter("always")
    kh, disk = fsspec.filesystem("kh"), fsspec.filesystem("file")
    lost = []
    for label, fs, folder in [("file", disk, str(cluster.work)), ("kh", kh, "b")]:
        for mode, compression, data in [("wb", "gzip", b"new"), ("wt", "infer", "new")]:
            path = f"{folder}/{mode}.csv.gz"
            fs.pipe(path, gzip.compress(b"old"))
            with fs.open(path, mode, compression=compression) as file:
                file.write(data)
            del file
            gc.collect()
            found = gzip.decompress(fs.cat(path))
            print(
                f"{label}: open({mode!r}, compression={compression!r}) raised nothing; it holds {found}"
            )
            scene.need(label == "kh" or found == b"new", "the control failed")
            lost += [path] * (found != b"new")
    if lost:
        return f"the block ended cleanly, but {lost} still hold the old bytes"


scene.main(scenario)
