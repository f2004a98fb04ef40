"""After a rolling restart of storage, followers get nothing for most of a minute, though the writer flushes.

Promises 172 (a follower gets each flush without waiting for the next), 173 (a follow goes on through the loss
of a storage node whenever the upload does) and 98 (a rolling restart leaves the cluster serving). Right: once
the restarts are over and the cluster is healthy, every flush reaches its follower within seconds.

Each of three storage nodes gets SIGTERM and is started again, with a wait for health in between. The writers
go on: each flushes 70 KB every 4 s, so most restarts fall between two flushes.
All settings have their defaults. --control restarts nothing.
"""

# Takes about 70 s.

import signal
import subprocess
import threading
import time

import scene

UPLOADS, PIECE, EVERY_S, FLUSHED_WITHIN_S = 6, 70_000, 4, 12


def play():
    with scene.cluster() as farm:
        done = threading.Event()
        shows = [
            {"url": f"kh://media/{it}", "sent": 0, "got": 0, "gap": 0} for it in range(UPLOADS)
        ]

        def write(show):
            command = farm.command("cp", "--live", "-", show["url"])
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as cp:
                time.sleep(EVERY_S * int(show["url"][-1]) / UPLOADS)
                while not done.wait(EVERY_S):
                    show["sent"] += cp.stdin.write(bytes(PIECE))
                    cp.stdin.flush()
            show["is_saved"] = cp.returncode == 0

        def follow(show):
            command, last = farm.command("cat", "--follow", "--wait=20s", show["url"]), None
            with subprocess.Popen(command, stdout=subprocess.PIPE) as cat:
                while piece := cat.stdout.read1(1 << 20):
                    show["got"] += len(piece)
                    show["gap"] = max(show["gap"], time.monotonic() - (last or time.monotonic()))
                    last = time.monotonic()

        threads = [threading.Thread(target=f, args=[it]) for it in shows for f in (write, follow)]
        for thread in threads:
            thread.start()
        try:
            if not scene.until(lambda: all(it["got"] >= PIECE for it in shows), 25):
                raise RuntimeError("the follows do not begin")
            began = time.monotonic()
            for node in [] if scene.IS_CONTROL else farm.all("storage"):
                node.signal(signal.SIGTERM)
                node.reap()
                scene.heal(farm)
            took = time.monotonic() - began
            time.sleep(EVERY_S + 1)
            flushed = [it["sent"] for it in shows]

            def behind():
                return sum(it["got"] < size for it, size in zip(shows, flushed))

            scene.until(lambda: not behind(), FLUSHED_WITHIN_S)
            late = behind()
            scene.until(lambda: not behind(), 90)
        finally:
            done.set()
            for thread in threads:
                thread.join()
        if not all(it["is_saved"] for it in shows):
            raise RuntimeError("an upload was not saved")
    short = sum(it["got"] != it["sent"] for it in shows)
    return late or short, (
        f"the restarts took {took:.0f} s; {late} of {UPLOADS} followers lacked a flush after "
        f"{FLUSHED_WITHIN_S} s, and {short} ended short; their longest waits were "
        f"{[round(it['gap']) for it in shows]} s"
    )


scene.main(play)
