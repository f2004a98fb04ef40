"""Tries rules for which close saves a file, each in a small FUSE server of its own. Run it as root.

The server keeps one file in memory. Its "bucket" is a local file that is replaced at each save.
"""

import ctypes
import errno
import os
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

LOOKUP, FORGET, GETATTR, SETATTR, WRITE, RELEASE, FSYNC = 1, 2, 3, 4, 16, 18, 20
FLUSH, INIT, CREATE, INTERRUPT, BATCH_FORGET = 25, 26, 35, 36, 42
RULES = ["every-close", "opener", "sound-opener", "sole-writer", "release", "fsync"]
WHOLE = b"first\nsecond\n"


def process_of(thread: int) -> int:
    return int(Path(f"/proc/{thread}/status").read_text().split("Tgid:")[1].split()[0])


def ends_badly(thread: int) -> bool:
    fields = Path(f"/proc/{thread}/stat").read_text().rpartition(")")[2].split()
    return bool(int(fields[6]) & 4 and int(fields[49]))


@dataclass
class Draft:
    opener: int
    data: bytearray = field(default_factory=bytearray)
    is_done: bool = False
    is_spoiled: bool = False


class Server:
    def __init__(self, rule: str, home: Path) -> None:
        self.rule, self.home, self.drafts = rule, home, dict[int, Draft]()
        self.device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.device},rootmode=40000,user_id=0,group_id=0".encode()
        assert not ctypes.CDLL(None).mount(b"rule", bytes(home / "v"), b"fuse", 0, options)

    def save(self, draft: Draft, is_final: bool = True) -> None:
        if not (draft.is_done or draft.is_spoiled):
            with (self.home / "saves").open("a") as saves:
                print(draft.data.hex(), file=saves)
        draft.is_done |= is_final

    def close(self, draft: Draft, thread: int) -> None:
        is_opener = process_of(thread) == draft.opener
        if self.rule in ("sound-opener", "sole-writer", "release"):
            draft.is_spoiled |= ends_badly(thread)
        if self.rule == "every-close":
            self.save(draft, is_final=False)
        elif self.rule.endswith(("opener", "writer")) and is_opener and draft.data:
            self.save(draft)

    def attributes(self, inode: int) -> bytes:
        size, mode = (0, 0o40755) if inode == 1 else (len(self.drafts[inode].data), 0o100644)
        return struct.pack("6Q10I", inode, size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 0, 0)

    def answer(self, call: int, inode: int, thread: int, body: bytes) -> bytes | int:
        if call == INIT:
            return struct.pack("4I2HI", 7, 31, 0, 1 << 3 | 1 << 5, 16, 12, 1 << 17).ljust(64, b"\0")
        if call == LOOKUP:
            return errno.ENOENT
        if call in (GETATTR, SETATTR):
            return bytes(16) + self.attributes(inode)
        if call == CREATE:
            self.drafts[inode := len(self.drafts) + 2] = Draft(process_of(thread))
            opened = struct.pack("QII", inode, 1, 0)
            return struct.pack("4Q2I", inode, 0, 0, 0, 0, 0) + self.attributes(inode) + opened
        if call not in (WRITE, FLUSH, FSYNC, RELEASE):
            return errno.ENOSYS
        draft = self.drafts[inode]
        if call == WRITE:
            _, offset, size = struct.unpack_from("QQI", body)
            draft.is_spoiled |= self.rule == "sole-writer" and process_of(thread) != draft.opener
            if draft.is_done or draft.is_spoiled:
                return errno.EBADF
            draft.data[offset : offset + size] = body[40:]
            return struct.pack("II", size, 0)
        if call == FLUSH:
            self.close(draft, thread)
        elif call == FSYNC and self.rule == "fsync":
            self.save(draft)
        elif call == RELEASE and self.rule in ("opener", "sound-opener", "release"):
            # A commit takes about so long, and nobody waits for this one.
            time.sleep(0.002)
            self.save(draft)
        return errno.EIO if draft.is_spoiled else b""

    def serve(self) -> None:
        while request := os.read(self.device, 1 << 18):
            _, call, number, inode, _, _, thread = struct.unpack_from("IIQQIII", request)
            if call not in (FORGET, BATCH_FORGET, INTERRUPT):
                answer = self.answer(call, inode, thread, request[40:])
                error, body = (-answer, b"") if isinstance(answer, int) else (0, answer)
                os.write(self.device, struct.pack("IiQ", 16 + len(body), error, number) + body)


def shell(script: str) -> Callable[[], bool]:
    quiet = subprocess.DEVNULL
    return lambda: not subprocess.call(["bash", "-c", script], stderr=quiet)


def write(midway: Callable[[], object]) -> None:
    with open("v/f", "wb", buffering=0) as file:
        file.write(WHOLE[:6])
        midway()
        file.write(WHOLE[6:])


def beside_forks() -> bool:
    write(threading.Thread(target=subprocess.call, args=(["true"],)).start)
    return True


def exception() -> bool:
    if not (child := os.fork()):
        try:
            write(lambda: 1 / 0)
        finally:
            os._exit(1)
    return not os.waitpid(child, 0)[1]


def killed_before_writing() -> bool:
    with open("v/f", "wb") as file:
        (child := subprocess.Popen(["sleep", "9"], stdout=file)).kill()
    return not child.wait()


SCENES = {
    "cp": shell("cp whole v/f"),
    "block": shell("{ echo first; true & echo >> log; wait; /bin/echo second; } > v/f"),
    "beside-forks": beside_forks,
    "killed": shell("exec > v/f; echo first; kill -9 $$"),
    "killed-early": killed_before_writing,
    "exception": exception,
}


def play(scene: Callable[[], bool]) -> str:
    saves = Path("saves")
    saves.write_text("")
    try:
        is_confirmed = scene()
    except OSError:
        is_confirmed = False
    is_saved = WHOLE.hex() in saves.read_text()
    time.sleep(0.004)
    os.stat("v")
    if set(saves.read_text().splitlines()) - {WHOLE.hex()}:
        return "partial"
    return "unsaved" if is_confirmed and not is_saved else "saved" if is_saved else "refused"


for rule in RULES:
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        Path("v").mkdir()
        Path("whole").write_bytes(WHOLE)
        server = Server(rule, Path(folder))
        if not (process := os.fork()):
            server.serve()
        os.close(server.device)
        for name, scene in SCENES.items():
            print(
                rule, name, dict(Counter(play(scene) for _ in range(int(sys.argv[1])))), flush=True
            )
        os.kill(process, signal.SIGKILL)
        subprocess.run(["umount", "-l", "v"], check=True)
