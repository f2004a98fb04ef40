"""fsspec: a recursive `copy` of `top/logs/` into `top/` writes `logs/logs/z` over `logs/z` before it has read that.
It succeeds, and the bytes of `logs/z` are nowhere. `mv` and `keelhaul cp -r` refuse this. Promises 1, 405.

Right: `top/z` has the old bytes of `top/logs/z`, or the call raises. Control: the inner folder has another name.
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
    client.put("b", f"top/logs/{'inner' if scene.CONTROL else 'logs'}/z", b"inner")
    client.put("b", "top/logs/z", b"outer")
    # More than one of fsspec's batches lies between the two. With fewer, it is a race.
    fs.pipe({f"b/top/logs/m{n}": b"x" for n in range(1500)})
    with suppress(ValueError):
        fs.copy("b/top/logs/", "b/top/", recursive=True)
    found = {it: fs.cat_file(it) for it in ["b/top/z", "b/top/logs/z"] if fs.exists(it)}
    bugs += [f"the bytes of top/logs/z are gone: {found}"] * (b"outer" not in found.values())
    return "; ".join(bugs)


scene.main(scenario)
