"""Downloads that 195dfb0a made rightly, and that put no other file at risk.

One goes to /dev/fd/3, open on a file. One syncs into `drive/shoot`, as typed, where an exFAT drive lists `SHOOT`.
Right: both succeed. The control names the file, and `drive/SHOOT`.
"""

import scene


def play(s):
    s.serve()
    (s.drive(True) / "SHOOT").mkdir()
    s.put("shoot/a.mov")
    with open(s.folder / "out", "w") as out:
        dest = "out" if scene.CONTROL else f"/dev/fd/{out.fileno()}"
        runs = [s.run("cp", "kh://films/shoot/a.mov", dest, pass_fds=[out.fileno()], check=False)]
    runs.append(
        s.run(
            "sync",
            "kh://films/shoot",
            "drive/SHOOT" if scene.CONTROL else "drive/shoot",
            check=False,
        )
    )
    return any(it.returncode for it in runs), [
        (it.returncode, it.stderr.split("\n")[0]) for it in runs
    ]


scene.main(play)
