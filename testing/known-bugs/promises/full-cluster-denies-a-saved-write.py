"""Once the disks are full, the repeat of a put that is saved gets StorageFull, a definite failure, and not its result."""

import contextlib
import os

from scene import main, need, note, run, start, until

BODY = os.urandom(3 << 20)
PUT = ["cp", "-", "kh://media/master", "--idempotency-key=job-17", "--json", "--timeout=10s"]


def scene(farm):
    start(farm, farm.lay_out("three"))
    first = run(farm, *PUT, data=BODY)
    need(first.returncode == 0, "the put fails")
    need(
        run(farm, *PUT, data=BODY).stdout == first.stdout,
        "the control fails: a repeat with room on the disks",
    )
    for node in farm.all("storage"):
        with open(node.disk / "ballast", "wb") as ballast, contextlib.suppress(OSError):
            os.posix_fallocate(ballast.fileno(), 0, farm.disk_bytes)
    need(
        until(
            lambda: run(farm, "cp", "-", "kh://media/other", "--timeout=3s", data=BODY).returncode,
            30,
        ),
        "the cluster is not full",
    )

    again = run(farm, *PUT, data=BODY)
    is_there = run(farm, "cat", "kh://media/master").stdout == BODY
    note(f"the repeat: {again.said}; the object reads back: {is_there}")
    return again.stdout != first.stdout and "the repeat of a saved put did not get its result"


main(scene)
