"""Promise 70: a client may pause a transfer for as long as it likes.

A download is suspended, as by Ctrl-Z or `docker pause`, for longer than the default timeout of 30 s. The server is sound
throughout. Right: it goes on when it is woken. The control suspends it for 3 s.
"""

import os
import signal
import subprocess
import time

import scene


def play(s):
    s.serve()
    (s.folder / "master.mov").write_bytes(os.urandom(1 << 20) * 200)
    s.run("cp", "master.mov", "kh://films/")
    copies = []
    for number in range(3):
        folder = s.folder / f"out-{number}"
        copies.append(
            s.spawn("cp", "kh://films/master.mov", f"{folder}/", stderr=subprocess.PIPE, text=True)
        )
        while not any(it.stat().st_blocks for it in folder.glob(".*")):
            assert copies[-1].poll() is None
        copies[-1].send_signal(signal.SIGSTOP)
        assert not (folder / "master.mov").exists()
    time.sleep(3 if scene.CONTROL else 33)
    errors = []
    for copy in copies:
        copy.send_signal(signal.SIGCONT)
        if copy.wait():
            errors.append(copy.stderr.read().strip())
    return errors, f"{len(errors)} of 3 downloads failed when they were woken {errors[:1]}"


scene.main(play)
