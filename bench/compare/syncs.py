"""How long a plain write and sync takes on the disk under test, while the servers use it too.

No durable write can be faster, so this tells a slow disk from a slow system.
"""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Iterator
from pathlib import Path

BLOCK = bytes(4096)
PERIOD_S = 0.01


@contextlib.contextmanager
def probed(folder: Path) -> Iterator[list[tuple[float, float]]]:
    """When the block ends, the list has each sync's Unix time and its length in seconds."""
    # A thread would also be timing its waits for the interpreter's lock.
    ours, theirs = multiprocessing.Pipe()
    process = multiprocessing.Process(target=probe, args=(folder / "probe", theirs), daemon=True)
    process.start()
    theirs.close()
    syncs: list[tuple[float, float]] = []
    try:
        yield syncs
        ours.send("stop")
        syncs += ours.recv()
    finally:
        process.kill()
        process.join()


def probe(path: Path, pipe) -> None:
    syncs = []
    with open(path, "wb", buffering=0) as file:
        while not pipe.poll(PERIOD_S):
            began = time.monotonic()
            # Always the same block, so that the file system has nothing of its own to sync.
            os.pwrite(file.fileno(), BLOCK, 0)
            os.fdatasync(file.fileno())
            syncs.append((time.time(), time.monotonic() - began))
    pipe.send(syncs)
