"""fsspec: "There is no appending", but behind `simplecache::` and `filecache::` the mode "ab" is taken. It appends to
the cache's old copy and saves that, so another client's write, confirmed before the open, is erased. Promises 1, 5.

Right: the open raises, or the other line stays. Control: the cache has no copy yet.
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
    for layer in ["simplecache", "filecache"]:
        url, options = f"{layer}::kh://b/log", {layer: {"cache_storage": str(cluster.work / layer)}}
        client.put("b", "log", b"1\n")
        if not scene.CONTROL:
            with fsspec.open(url, **options) as file:
                file.read()
        client.put("b", "log", b"1\n2\n")
        with suppress(NotImplementedError, ValueError, RuntimeError, keelhaul.ConditionFailed):
            with fsspec.open(url, "ab", **options) as file:
                file.write(b"3\n")
        found = fs.cat_file("b/log")
        bugs += [f"{layer} saved {found}"] * (b"2" not in found)
    return "; ".join(bugs)


scene.main(scenario)
