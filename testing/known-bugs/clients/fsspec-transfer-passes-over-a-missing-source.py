"""fsspec: with `recursive=True`, a `put`, `copy`, `get` or `mv` of a list succeeds though one source does not exist.
And `mv` of an empty folder removes its marker and makes none, so it leaves neither. Promises 405, 117.

Right: the calls raise, and the folder is at one name or the other. Control: the source exists, and the folder has a file.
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
    for name in ["video", "audio"][: 1 + scene.CONTROL]:
        client.put("b", f"{name}/{name}.ts", b"x")
        (cluster.work / name).mkdir()
        (cluster.work / name / f"{name}.ts").write_text("x")
    for call in ["put", "copy", "get", "mv"]:
        source = cluster.work if call == "put" else "b"
        dest = f"{cluster.work if call == 'get' else 'b'}/{call}/"
        with suppress(ValueError, FileNotFoundError):
            getattr(fs, call)([f"{source}/video", f"{source}/audio"], dest, recursive=True)
            found = (fsspec.filesystem("file") if call == "get" else fs).find(dest)
            bugs += [f"{call} succeeded with one source of two"] * (len(found) != 2)
    client.put("b", "inbox/a" if scene.CONTROL else "inbox/", b"")
    with suppress(ValueError):
        fs.mv("b/inbox", "b/outbox", recursive=True)
    bugs += ["mv left neither folder"] * (not fs.exists("b/inbox") and not fs.exists("b/outbox"))
    return "; ".join(bugs)


scene.main(scenario)
