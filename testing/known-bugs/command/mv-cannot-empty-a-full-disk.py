"""cli.md: `mv` removes each source once its copy is saved.

A recorder has filled its disk (XFS; or --ext4, --exfat), and `mv -r` is to make room. Right: it exits with 0 and the
files are gone. The control leaves the disk some room.
"""

import os
import subprocess
import sys

import scene


def call(*words):
    subprocess.run(words, check=True, capture_output=True)


def play(s):
    s.serve()
    drive = s.drive("--exfat" in sys.argv)
    if "--exfat" not in sys.argv:
        image, is_ext4 = s.folder / "disk.img", "--ext4" in sys.argv
        call("truncate", "-s", "32M" if is_ext4 else "300M", image)
        call(*(["mkfs.ext4", "-b4096", "-m0"] if is_ext4 else ["mkfs.xfs"]), image)
        call("mount", "-o", "loop", image, drive)
        s.stack.callback(call, "umount", drive)
    # Folders of several sizes, since it takes one whose last block has no room for a longer name.
    counts = (
        [200, 202, 203]
        if "--ext4" in sys.argv
        else [41, 42]
        if "--exfat" in sys.argv
        else range(14, 20)
    )
    for count in counts:
        for number in range(count):
            s.write(f"drive/cam{count}/seg-{number:04}.ts")
    if not scene.CONTROL:
        with open(drive / "filler", "wb", buffering=0) as filler:
            for size in (1 << 20, 4096, 4096):
                try:
                    while True:
                        filler.write(bytes(size))
                except OSError:
                    os.fsync(filler.fileno())
    seen = []
    for count in counts:
        done = s.run("mv", "-r", f"drive/cam{count}", f"kh://films/cam{count}", check=False)
        if done.returncode:
            left = len(os.listdir(drive / f"cam{count}"))
            seen.append(
                f"exit {done.returncode}, {left} of {count} left: {done.stderr.splitlines()[0]}"
            )
        if not scene.CONTROL:
            subprocess.run(
                f"dd if=/dev/zero bs=4k >> {drive}/filler", shell=True, capture_output=True
            )
    return seen, seen or "all were moved"


scene.main(play)
