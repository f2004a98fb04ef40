"""Promises 93, 77 and 409: transfers that lack a slot wait their turn, and `--jobs` only says how many run at a time.

`cp -r --dest-config` copies more objects of 128 MiB at once than the source's connections have slots. To keep the data
small, the source has `max_streams = 4`, and the client one connection. Right: all are copied. In the control each object
is one byte shorter, so that it is not sent in parts.
"""

import time

import scene

COUNT = 4


def play(s):
    s.serve("east", "--set", "gateway.max_streams=4")
    s.serve("west")
    with (s.folder / "master.mov").open("wb") as file:
        file.truncate((128 << 20) - scene.CONTROL)
    for number in range(COUNT):
        s.run("cp", "master.mov", f"kh://films/masters/{number}.mov")
    clusters = [s.config("one", "connections = 1"), "--dest-config=west/client.toml"]
    began = time.monotonic()
    done = s.run(
        "cp", "-r", "kh://films/masters", "kh://films/masters", *clusters, check=False, timeout=200
    )
    copied = len(s.run("ls", "-r", "kh://films", "--config=west/client.toml").stdout.splitlines())
    seen = f"exit {done.returncode} after {time.monotonic() - began:.0f} s; {copied} of {COUNT} are copied"
    return done.returncode or copied < COUNT, f"{seen}; {done.stderr.strip().splitlines()[-1:]}"


scene.main(play)
