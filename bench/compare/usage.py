"""What processes use, as the kernel tells it. Nothing here trusts the program being measured."""

import bisect
import contextlib
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .processes import run

CPU_PERIOD_S = 0.05
MEMORY_PERIOD_S = 0.5

SECTOR_BYTES = 512

SOCKET = re.compile(r"ino:(\d+).*skmem:\(([^)]*)\)")

# Received and unread, queued to send, reserved ahead, options, and backlog.
SOCKET_MEMORY = {"r", "w", "f", "o", "bl"}


def cpu_seconds(pid: int) -> float:
    """User and system time of all of a process's threads, past and present."""
    # This is the clock that clock_getcpuclockid(3) gives, which Python does not wrap.
    return time.clock_gettime(~pid << 3 | 2)


def status_bytes(pid: int, field: str) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    found = re.search(rf"^{field}:\s+(\d+) kB", status, re.MULTILINE)
    if not found:
        raise ProcessLookupError(pid)
    return int(found[1]) * 1024


def written_bytes(folder: Path) -> int:
    """What has been written to the device that holds `folder`, by anyone, or 0 if it has none.

    A process's own count is of the page cache that it dirtied, which can be many times more.
    """
    device = os.stat(folder).st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return SECTOR_BYTES * int(counters.read_text().split()[6]) if counters.exists() else 0


def memory_bytes(pids: list[int]) -> list[int]:
    """Each process's resident memory, plus that of its sockets."""
    return [status_bytes(pid, "VmRSS") + held for pid, held in zip(pids, socket_bytes(pids))]


def socket_bytes(pids: list[int]) -> list[int]:
    """What the kernel holds for each process's TCP sockets."""
    held = {}
    listing = run("ss", "--tcp", "--numeric", "--extended", "--memory", "--oneline")
    for inode, fields in SOCKET.findall(listing):
        pairs = re.findall(r"([a-z]+)(\d+)", fields)
        held[f"socket:[{inode}]"] = sum(int(n) for name, n in pairs if name in SOCKET_MEMORY)
    return [sum(held.get(file, 0) for file in open_files(pid)) for pid in pids]


def open_files(pid: int) -> set[str]:
    files = set()
    for entry in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            files.add(os.readlink(entry.path))
    return files


class Series:
    """Readings of a counter, from which its rise over any stretch of time can be had later."""

    def __init__(self) -> None:
        self.times: list[float] = []
        self.values: list[float] = []

    def add(self, when: float, value: float) -> None:
        self.times.append(when)
        self.values.append(value)

    def at(self, when: float) -> float:
        after = bisect.bisect(self.times, when)
        if after in (0, len(self.times)):
            return self.values[min(after, len(self.times) - 1)]
        share = (when - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return self.values[after - 1] + share * (self.values[after] - self.values[after - 1])

    def rise(self, start: float, end: float) -> float:
        return self.at(end) - self.at(start)


class Watch:
    """Follows the CPU time of groups of processes, and the memory of the gateways."""

    def __init__(self, groups: dict[str, list[int]]):
        self.groups = groups
        self.cpu = {pid: Series() for pids in groups.values() for pid in pids}
        self.peak_memory = dict.fromkeys(groups["gateway"], 0)
        self.peak_resident = dict.fromkeys(self.cpu, 0)

    def cpu_seconds(self, start: float, end: float) -> dict[str, float]:
        return {
            name: sum(self.cpu[pid].rise(start, end) for pid in pids)
            for name, pids in self.groups.items()
        }

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with repeated(self.read_cpu, CPU_PERIOD_S), repeated(self.read_memory, MEMORY_PERIOD_S):
            yield

    def read_cpu(self) -> None:
        for pid, series in self.cpu.items():
            with contextlib.suppress(OSError):
                series.add(time.time(), cpu_seconds(pid))

    def read_memory(self) -> None:
        for pid in self.peak_resident:
            with contextlib.suppress(OSError):
                self.peak_resident[pid] = status_bytes(pid, "VmHWM")
        with contextlib.suppress(OSError):
            gateways = list(self.peak_memory)
            for pid, now in zip(gateways, memory_bytes(gateways), strict=True):
                # The kernel's own high-water mark catches a spike between two readings.
                self.peak_memory[pid] = max(self.peak_memory[pid], now, self.peak_resident[pid])


@contextlib.contextmanager
def repeated(action: Callable[[], None], period_s: float) -> Iterator[None]:
    """Does `action` before the block, every so often during it, and after it."""
    stop = threading.Event()

    def repeat() -> None:
        while not stop.wait(period_s):
            action()

    action()
    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    action()
