"""The least CPU that a byte can cost: bare TLS on each hop, and the disk.

An upload passes seven ends of TLS connections in the servers (in from the client, out to three
copies, and in at each) and is written three times. A download passes three, and is read once.
"""

import mmap
import os
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .plans import ROOT
from .processes import Failed, pinned, run

PIECE_BYTES = 1 << 20
PIECES = 1024


def measure(scratch: Path, cores: list[int]) -> dict[str, float]:
    """Every figure is in CPU seconds a GB."""
    tls, (write, read) = tls_end(cores), disk(scratch)
    costs = {"tls_end": tls, "write": write, "read": read}
    return costs | {"upload": 7 * tls + 3 * write, "download": 3 * tls + read}


def tls_end(cores: list[int]) -> float:
    cargo = ["cargo", "bench", "--quiet", "--locked", f"--manifest-path={ROOT / 'Cargo.toml'}"]
    output = run(*pinned([*cargo, "--package=keelhaul-mux", "--", "tls"], cores), timeout=1800)
    medians = re.findall(r"\| ([\d.]+) \[", output)
    if not medians:
        raise Failed(f"no figures for bare TLS in: {output}")
    both_ends = float(medians[-1])
    return both_ends / 2


def write_speed(scratch: Path, writers: int = 3) -> float:
    """The bytes a second that the disk takes from a few writers at once."""
    start = time.monotonic()
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(lambda _: disk(scratch, (os.pwritev,)), range(writers)))
    return writers * PIECES * PIECE_BYTES / (time.monotonic() - start)


def disk(scratch: Path, moves: tuple = (os.pwritev, os.preadv)) -> list[float]:
    """The cost of each move by direct I/O, the cheapest kind, where the file system has it."""
    piece = mmap.mmap(-1, PIECE_BYTES)
    piece.write(os.urandom(PIECE_BYTES))
    with tempfile.NamedTemporaryFile(prefix="keelhaul-bench-", dir=scratch) as file:
        try:
            descriptor = os.open(file.name, os.O_RDWR | os.O_DIRECT)
        except OSError:
            descriptor = os.open(file.name, os.O_RDWR)
        costs = []
        for move in moves:
            start = time.process_time()
            for number in range(PIECES):
                move(descriptor, [piece], number * PIECE_BYTES)
            os.fdatasync(descriptor)
            costs.append((time.process_time() - start) / (PIECES * PIECE_BYTES / 1e9))
        os.close(descriptor)
    return costs
