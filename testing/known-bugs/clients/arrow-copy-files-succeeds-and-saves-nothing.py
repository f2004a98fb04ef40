"""pyarrow.fs.copy_files(folder, ..., use_threads=False) returns cleanly, and saves no file.

Promise 1. Right: the files are saved, or it raises. Control: use_threads=True.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    import time

    import pyarrow.fs

    (source := cluster.work / "in").mkdir()
    for name in "abc":
        (source / name).write_text(name)
    memory = fsspec.filesystem("memory")
    for target in memory, fs:
        try:
            pyarrow.fs.copy_files(
                str(source), "b/out", destination_filesystem=target, use_threads=scene.CONTROL
            )
        except RuntimeError as error:
            return print("it raised", error)
    time.sleep(3)
    scene.need(len(memory.find("b/out")) == 3, "the copy fails on memory:// too")
    return len(cluster.names("out/")) != 3 and f"it succeeded, and saved {cluster.names('out/')}"


scene.main(scenario)
