"""Promise 117: a move never leaves neither.

Two `mv -r` run side by side onto an exFAT drive, one for '*.MP4' and one for '*.mp4'. Right: each object's bytes are on
the drive or in the store. In the control the second starts when the first has ended.
"""

import shutil
import subprocess

import scene

COUNT = 100


def play(s):
    s.serve()
    drive = s.drive(True)
    for name in [f"C{number:04}.{kind}" for number in range(COUNT) for kind in ("MP4", "mp4")]:
        s.write(f"shoot/{name}", name)
    for turn in range(1, 16):
        s.run("cp", "-r", "shoot", "kh://films/shoot")
        moves = []
        for pattern in ("*.MP4", "*.mp4"):
            moves.append(
                s.spawn(
                    "mv",
                    "-r",
                    "kh://films/shoot",
                    drive / "out",
                    "--include",
                    pattern,
                    stderr=subprocess.DEVNULL,
                )
            )
            if scene.CONTROL:
                moves[-1].wait()
        codes = [it.wait() for it in moves]
        left = {it.read_text() for it in (drive / "out").iterdir()} | set(s.names("shoot/"))
        if lost := sorted({it.name for it in (s.folder / "shoot").iterdir()} - left):
            return True, f"round {turn}: exits {codes}; {len(lost)} are nowhere, such as {lost[:3]}"
        shutil.rmtree(drive / "out")
    return False, "nothing was lost"


scene.main(play)
