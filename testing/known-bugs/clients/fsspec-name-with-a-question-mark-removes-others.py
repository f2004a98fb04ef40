"""fsspec: the guard against a name that would be taken for a pattern knows `[`, and not `?` or `*`. So pyarrow's
`delete_file("b/why?.mp4")`, which takes no patterns, removes `why2.mp4` too, and its `move` takes both into a folder. Promises 1, 404.

Right: only the named object is touched, or the call raises. Control: `why!.mp4`.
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
    from pyarrow.fs import FSSpecHandler, PyFileSystem

    arrow, name = PyFileSystem(FSSpecHandler(fs)), "why!.mp4" if scene.CONTROL else "why?.mp4"
    for call, rest in [("delete_file", []), ("move", ["b/new.mp4"])]:
        client.put("b", name, b"one")
        client.put("b", "why2.mp4", b"two")
        with suppress(ValueError):
            getattr(arrow, call)(f"b/{name}", *rest)
        left = list(contents(client))
        bugs += [f"{call} of {name} left {left}"] * ("why2.mp4" not in left)
    return "; ".join(bugs)


scene.main(scenario)
