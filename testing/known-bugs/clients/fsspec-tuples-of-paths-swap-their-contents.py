"""fsspec: given tuples, as `zip(*pairs)` makes them, `mv`, `copy`, `put` and `get` sort the sources and not the
destinations. So names get each other's bytes, and `mv` then removes the sources. Promises 1, 117, 120.

Right: each source goes to its own destination, or the call raises. Control: lists.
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
    kind = list if scene.CONTROL else tuple
    names = ["seg-9", "seg-10"]
    (cluster.work / "up").mkdir()
    for call in ["copy", "put", "get", "mv"]:
        for name in names:
            client.put("b", f"in/{name}", name.encode())
            (cluster.work / "up" / name).write_text(name)
        source = cluster.work / "up" if call == "put" else "b/in"
        dest = cluster.work / "down" if call == "get" else f"b/{call}"
        dests = (list if call == "put" else kind)(f"{dest}/{it}" for it in names)
        with suppress(ValueError, TypeError, AttributeError):
            getattr(fs, call)(kind(f"{source}/{it}" for it in names), dests)
            found = (fsspec.filesystem("file") if call == "get" else fs).cat_file(dests[0])
            bugs += [f"after {call}, seg-9 holds {found}"] * (found != b"seg-9")
    return "; ".join(bugs)


scene.main(scenario)
