"""fsspec: `walk`, and `find`, `du` and `glob` with a depth, leave out all that is under `//`, with no error.
`find` with no depth has them. Promises 120, 403.

Right: they have every object, or raise. Control: one slash.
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
    client.put("b", "show/hd/1.ts" if scene.CONTROL else "show//hd/1.ts", b"12345")
    with suppress(ValueError, OSError):
        found = [name for _, _, names in fs.walk("b/show") for name in names]
        bugs += [f"walk gives the files {found}"] * (found != ["1.ts"])
    with suppress(ValueError, OSError):
        found = fs.find("b/show", maxdepth=9)
        bugs += [f"find gives {found}"] * (found != fs.find("b/show"))
    return "; ".join(bugs)


scene.main(scenario)
