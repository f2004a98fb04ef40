"""`mirror --once 'kh://films/show/*'` copies nothing, and exits with 0, so a nightly backup is empty.

Promise 347: `mirror --once` is the way to back up. `sync` exits with 3 for the same source.
Right: the object is copied, or the command fails or warns. The control leaves the `*` out.
"""

from scene import main


def reproduce(scene, control):
    scene.serve()
    scene.serve("west")
    scene.run("bucket", "set", "kh://films", "--feed")
    scene.put("show/pilot.mov", "frames")
    source = "kh://films/show/" + ("" if control else "*")
    done = scene.run(
        "mirror",
        source,
        "kh://films/show/",
        "--dest-config",
        "west/client.toml",
        "--once",
        check=False,
    )
    copied = len(
        scene.run("ls", "-r", "kh://films", "--config", "west/client.toml").stdout.splitlines()
    )
    warnings = [it for it in done.stderr.splitlines() if " INFO " not in it]
    is_right = copied == 1 or (not control and bool(done.returncode or warnings))
    return (
        is_right,
        f"exit {done.returncode}, {len(warnings)} warnings, {copied} of 1 objects copied",
    )


main(reproduce)
