"""fsspec: in a transaction, an opened file is saved at the end, and every other call acts at once. So a later `pipe`
of its name is undone, and "write tmp, then mv" publishes the last run's tmp. Both end cleanly. Promises 1, 5.

Right: the later bytes are there, or the block raises. Control: no transaction.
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
    from contextlib import nullcontext

    with suppress(ValueError, RuntimeError):
        with nullcontext() if scene.CONTROL else fs.transaction:
            fs.write_text("b/state", "running")
            fs.write_bytes("b/state", b"done")
        bugs += ["the earlier write replaced the later"] * (client.get("b", "state") != b"done")
    client.put("b", "tmp", b"left by a crash")
    with suppress(ValueError, RuntimeError):
        with nullcontext() if scene.CONTROL else fs.transaction:
            fs.write_text("b/tmp", "new")
            fs.mv("b/tmp", "b/index")
        bugs += [f"mv published {client.get('b', 'index')}"] * (client.get("b", "index") != b"new")
    return "; ".join(bugs)


scene.main(scenario)
