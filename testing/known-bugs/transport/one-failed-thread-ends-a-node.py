"""A node that cannot start one thread ends, although the next attempt would have worked.

That is what a limit on tasks does, or a machine that is short of memory for a moment. Each of the first
threads of `keelhaul serve` fails in turn. The control is a start in which none does.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
from scene import KEELHAUL, NoScene, main, note, run


def serves(folder, failing):
    library, source = folder / f"nothread-{failing}.so", Path(__file__).with_name("nothread.c")
    command = ["cc", "-shared", "-fPIC", f"-DFAILING={failing}", "-o", library, source, "-ldl"]
    if subprocess.run(command).returncode:
        raise NoScene("cc failed")
    home, quiet = folder / "farm", {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    environment = os.environ | {"LD_PRELOAD": str(library)}
    with subprocess.Popen([KEELHAUL, "serve", home], env=environment, **quiet) as server:
        deadline, answers = time.monotonic() + 30, False
        while not answers and server.poll() is None and time.monotonic() < deadline:
            time.sleep(0.3)
            answers = not run("ls", "--config", home / "client.toml", "--timeout=1s").returncode
        note(f"thread {failing} fails: it answers: {answers}; its exit code: {server.poll()}")
        server.kill()
    return answers


def scene(cleanup):
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="keelhaul-thread-")))
    if not serves(folder, -1):
        raise NoScene("the control fails")
    return [f"it ends if thread {it} fails once" for it in range(4) if not serves(folder, it)]


main(scene)
