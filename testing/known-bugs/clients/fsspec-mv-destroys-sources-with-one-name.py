"""fsspec's `mv` copies several sources onto one name, and then deletes them all."""

import scene

scene.use_python_sdk()
import fsspec


def scenario(cluster):
    fs, lost = fsspec.filesystem("kh"), []
    cases = [
        ("files", ["b/files/hd/1.ts", "b/files/sd/1.ts"], False),
        ("folders", ["b/folders/hd", "b/folders/sd"], True),
    ]
    for top, sources, recursive in cases:
        before = {f"b/{top}/hd/1.ts": b"high", f"b/{top}/sd/1.ts": b"low"}
        fs.pipe(before)
        if not recursive:
            done = scene.kh("mv", *(f"kh://{it}" for it in sources), f"kh://b/{top}/done/")
            print(f"control: keelhaul mv exits with {done.returncode}: {done.stderr.strip()}")
        try:
            outcome = fs.mv(sources, f"b/{top}/done/", recursive=recursive)
        except (OSError, ValueError) as error:
            outcome = repr(error)
        after = {name: fs.cat(name) for name in fs.find(f"b/{top}")}
        print(
            f"fs.mv({sources}, 'b/{top}/done/', recursive={recursive}) gave {outcome}; left: {after}"
        )
        lost += set(before.values()) - set(after.values())
    if lost:
        return f"mv succeeded, and the objects that held {lost} exist under no name"


scene.main(scenario)
