"""cli.md: `cp -r` "copies everything", and exits with 0 only on success.

While `cp -r` works on a large folder, two beside it are renamed from `*-draft` to `*-final`. Right: their files are saved
under one of the names, or the command fails, as 195dfb0a and GNU cp do. The control renames nothing.
"""

import subprocess

import scene


def play(s):
    s.serve()
    for number in range(2500):
        s.write(f"show/m/{number}.ts")
    # One on each side of `m`, in the order of names and in that of the disk.
    s.write("show/z-draft/master.mov")
    (s.folder / "show/m").rename(s.folder / "show/n")
    s.write("show/y-draft/master.mov")
    copying = s.spawn(
        "cp",
        "-r",
        "--json",
        "show",
        "kh://films/show",
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    assert copying.stdout.readline()
    if not scene.CONTROL:
        for name in "yz":
            (s.folder / f"show/{name}-draft").rename(s.folder / f"show/{name}-final")
    said = copying.communicate()[1].decode()
    masters = [it for it in s.names("show/") if it.endswith(".mov")]
    return copying.returncode == 0 and len(
        masters
    ) < 2, f"exit {copying.returncode}; saved {masters}; said {said[:150]!r}"


scene.main(play)
