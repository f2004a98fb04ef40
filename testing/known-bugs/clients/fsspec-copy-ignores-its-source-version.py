"""fsspec: `copy(..., source_version=V)`, spelt as for `Client.copy`, copies the current version. `info` of a version
is right, and `ls(..., version=V)` describes the current one. Promise 405.

Right: that version, or `ValueError`. Control: `Client.copy` and `info`.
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
    client.keep_old("b", "30d")
    good = client.put("b", "film", b"good").version
    client.put("b", "film", b"spoilt")
    with suppress(ValueError):
        if scene.CONTROL:
            client.copy("b", "film", "b", "rescued", source_version=good)
        else:
            fs.copy("b/film", "b/rescued", source_version=good)
        bugs += ["copy took the current version"] * (client.get("b", "rescued") != b"good")
    with suppress(ValueError):
        [info] = (
            [fs.info("b/film", version=good)] if scene.CONTROL else fs.ls("b/film", version=good)
        )
        bugs += ["ls described the current version"] * (info["version"] != good)
    return "; ".join(bugs)


scene.main(scenario)
