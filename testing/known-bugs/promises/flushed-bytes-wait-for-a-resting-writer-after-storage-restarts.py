"""A live writer flushes and then rests, while the storage nodes restart one at a time. A new follower
gets none of the flushed bytes until the writer writes again."""

import os
import subprocess
import time

from scene import main, need, start, until


def follow(farm):
    command = farm.command("cat", "kh://media/news", "--follow", "--wait=10s")
    follower = subprocess.Popen(command, stdout=subprocess.PIPE)
    os.set_blocking(follower.stdout.fileno(), False)
    first = until(follower.stdout.read, 5)
    follower.kill()
    return first


def scene(farm):
    start(farm, "three")
    command = farm.command("cp", "-", "kh://media/news", "--live")
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as writer:
        writer.stdin.write(bytes(40_000))
        need(follow(farm), "the first follower gets nothing")
        for node in farm.all("storage"):
            node.kill()
            node.start()
            time.sleep(1.5)
        has_bytes = follow(farm)
    need(writer.returncode == 0, "the upload fails")
    if not has_bytes:
        return "in 5 s, a follower got none of the bytes that had been flushed"


async def play(farm):
    return scene(farm)


main(play)
