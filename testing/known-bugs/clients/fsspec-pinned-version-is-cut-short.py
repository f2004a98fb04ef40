"""`fs.open(path, version=V)` reads version V, but only as far as the size of the current version."""

import scene

scene.use_python_sdk()
import fsspec


def scenario(cluster):
    fs = fsspec.filesystem("kh")
    fs.pipe("b/film", b"A" * 100_000)
    version = fs.info("b/film")["version"]
    fs.pipe("b/film", b"B" * 10)
    control = fs.cat_file("b/film", version=version)
    scene.need(control == b"A" * 100_000, "cat_file does not read the old version")
    with fs.open("b/film", version=version) as file:
        found = file.read()
    print(
        f"cat_file gives {len(control)} bytes of version {version}, and open().read() gives {found[:20]}"
    )
    if found != control:
        return f"the file ended after {len(found)} of {len(control)} bytes, with no error"


scene.main(scenario)
