"""cli.md: "A source that changes while it is being moved stays."

`mv -r` drains a folder on a FUSE drive (exFAT), which like NFS has no RENAME_NOREPLACE, while a recorder appends to its
open files. Right: a file that mv found changed has its name, and a second `mv -r` saves it. It is a race: up to 100 s.
The control uses a plain folder.
"""

import random
import subprocess
import time

import scene


def play(s):
    s.serve()
    spool = s.drive(not scene.CONTROL) / "spool"
    end, turn = time.monotonic() + (20 if scene.CONTROL else 100), 0
    while time.monotonic() < end:
        turn += 1
        files = [
            open(s.write(f"drive/spool/{it}.ts", "old"), "ab", buffering=0) for it in range(100)
        ]
        move = s.spawn(
            "mv",
            "-r",
            spool,
            "kh://films/spool",
            "--json",
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        move.stdout.readline()
        for file in random.sample(files, len(files)):
            try:
                with file:
                    file.write(b" and new")
            except OSError:
                pass
        said = [
            it
            for it in move.communicate()[1].decode().splitlines()
            if "left as" in it and "first:" not in it
        ]
        if not spool.exists():
            continue
        again = s.run("mv", "-r", spool, "kh://films/spool", check=False)
        if hidden := {it.name: it.read_text() for it in spool.glob(".keelhaul-*")}:
            stale = [it for it in said if s.cat(it.split("kh://films/")[1].split()[0]) == "old"]
            left = f"a repeat exits {again.returncode}, and {len(hidden)} stay hidden, {len(stale)} with unsaved bytes"
            return True, f"round {turn}: exit {move.returncode}, {said[:1]}; {left}"
    return False, f"none was hidden in {turn} rounds"


scene.main(play)
