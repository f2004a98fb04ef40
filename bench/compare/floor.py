"""The least that a byte can cost on this machine: the bare relay's CPU, and the disk's own speed."""

import contextlib
import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .processes import run
from .trial import Rig

# What the relay is asked to do: its command, its lanes, and how many MiB they move in all.
WORKS = {
    "put_copies": ("put-copies", 16, 1024),
    "put_coded": ("put-coded", 16, 2048),
    "get": ("get", 16, 8192),
    "one_lane": ("get", 1, 2048),
    "get_from_disk": ("get-from-disk", 16, 4096),
    "one_lane_from_disk": ("get-from-disk", 1, 1024),
}

# One huge page, which reaches the device as one piece, as a storage node's writes do.
PIECE_BYTES = 2 << 20
PIECES = 256


def relay(rig: Rig, work: str) -> dict[str, float]:
    """Its `mb_s` and its servers' `cpu_s_gb`, on the cores that the servers and the client have."""
    command, lanes, mib = WORKS[work]
    flags = [f"--lanes={lanes}", f"--mib={mib}", f"--scratch={rig.scratch}"]
    for side, cores in (("server", rig.server_cores), ("client", rig.client_cores)):
        flags.append(f"--{side}-cores={','.join(map(str, cores))}")
    pairs = (word.split("=") for word in run(rig.relay, command, *flags).split())
    return {key: float(value) for key, value in pairs}


def measure(rig: Rig) -> dict[str, dict[str, float]]:
    return {work: relay(rig, work) for work in WORKS}


def write_speed(scratch: Path, writers: int = 7) -> float:
    """The bytes a second that the disk takes from a plain writer for each storage node."""
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=scratch) as folder:
        start = time.monotonic()
        with ThreadPoolExecutor(writers) as pool:
            list(pool.map(write, (Path(folder) / str(number) for number in range(writers))))
        return writers * PIECES * PIECE_BYTES / (time.monotonic() - start)


def write(path: Path) -> None:
    """Fills a file by direct I/O, the fastest kind, where the file system has it."""
    piece = mmap.mmap(-1, PIECE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        piece.madvise(mmap.MADV_HUGEPAGE)
    piece.write(os.urandom(PIECE_BYTES))
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    except OSError:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, PIECES * PIECE_BYTES)
    for number in range(PIECES):
        os.pwritev(descriptor, [piece], number * PIECE_BYTES)
    os.fdatasync(descriptor)
    os.close(descriptor)
