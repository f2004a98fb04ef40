"""close() of what fsspec.open gave returns cleanly, and the object is never saved, or only later.

Promises 1 and 5. Right: it is saved when close() returns, or something raises.
Control: plain bytes are written, and no pandas or wrapper sees the file.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    import pandas

    def fill(file):
        file.write(b"new") if scene.CONTROL else pandas.DataFrame({"a": [1]}).to_parquet(file)

    fs.pipe({f"b/{it}": b"old" for it in ("block", "entered", "tmp")})
    opened = fsspec.open("kh://b/block", "wb")
    with opened as file:
        fill(file)
        opened.close()

    opened = fsspec.open("kh://b/entered", "wb")
    fill(opened.__enter__())
    opened.close()

    with fsspec.open("kh://b/tmp", "wb") as file:
        fill(file)
        file.close()
        fs.mv("b/tmp", "b/published")
    lost = [it for it in ("block", "entered", "published") if fs.cat(f"b/{it}") == b"old"]
    return lost and f"nothing raised, and these have the old bytes: {lost}"


scene.main(scenario)
