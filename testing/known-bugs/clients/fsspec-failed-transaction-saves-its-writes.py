"""fsspec: a transaction that fails still saves what `pipe`, `write_bytes` and `touch` wrote (fsspec's own `touch`
is deferred; ours is not), and every file of a `dir` file system. So `_SUCCESS` appears with no data. Promise 119.

Right: nothing is saved. Control: the same writes through `fs.open`.
"""

from contextlib import suppress

import scene

scene.use_python_sdk()
import fsspec
import keelhaul


def contents(client):
    return {it.name: client.get("b", it.name) for it in client.list("b")}


def scenario(cluster):
    client, fs, bugs = keelhaul.Client(), fsspec.filesystem("kh"), []
    folder = fsspec.filesystem("dir", path="b", fs=fs)
    with suppress(RuntimeError, ValueError), fs.transaction:
        with fs.open("b/data", "wb") as file:
            file.write(b"rows")
        fs.write_text("b/_SUCCESS", "") if scene.CONTROL else fs.touch("b/_SUCCESS")
        fs.write_text("b/index", "x") if scene.CONTROL else fs.write_bytes("b/index", b"x")
        raise RuntimeError("the job has failed")
    layer, path = (fs, "b/in-dir") if scene.CONTROL else (folder, "in-dir")
    with suppress(RuntimeError, ValueError), layer.transaction:
        with layer.open(path, "wb") as file:
            file.write(b"rows")
        raise RuntimeError("the job has failed")
    bugs += [f"{it} is saved" for it in contents(client)]
    return "; ".join(bugs)


scene.main(scenario)
