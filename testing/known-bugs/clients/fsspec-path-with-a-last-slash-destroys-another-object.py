"""fsspec: a path that ends in `/` names a folder, but acts on the object with no slash. `touch("b/show/")`
empties `show`, and `rm("b/show/", recursive=True)`, `rm_file` and a mapping's `clear()` remove it.
`keelhaul rm -r kh://b/show/` leaves it. Promise 1.

Right: the object `show` stays as it is. Control: the folder has another name than the object.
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
    folder = "other/" if scene.CONTROL else "show/"
    calls = {
        "touch": fs.touch,
        "rm -r": lambda path: fs.rm(path, recursive=True),
        "rm_file": fs.rm_file,
        "a mapping's clear": lambda path: fs.get_mapper(path).clear(),
    }
    for name, call in calls.items():
        client.put("b", "show", b"master")
        client.put("b", folder, b"")
        client.put("b", f"{folder}1.ts", b"segment")
        with suppress(ValueError, OSError):
            call(f"b/{folder}")
        found = contents(client).get("show")
        bugs += [f"after {name} of b/{folder}, b/show is {found}"] * (found != b"master")
    return "; ".join(bugs)


scene.main(scenario)
