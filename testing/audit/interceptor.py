"""Runs a program, numbers its system calls on one folder, and makes a chosen one go wrong.

A seccomp filter has the kernel ask this process before each call, so no library can get round it.
"""

import ctypes
import errno
import fcntl
import os
import re
import select
import socket
import struct
import subprocess
import sys
import threading
from collections import Counter
from typing import NamedTuple

# The calls' numbers on x86-64, by how they name their file.
BY_DESCRIPTOR = {
    0: "read", 1: "write", 5: "fstat", 8: "lseek", 17: "pread", 18: "pwrite", 19: "readv",
    20: "writev", 73: "flock", 74: "fsync", 75: "fdatasync", 77: "ftruncate", 138: "fstatfs",
    187: "readahead", 217: "getdents", 221: "fadvise", 277: "sync_file_range", 285: "fallocate",
    295: "preadv", 296: "pwritev", 327: "preadv2", 328: "pwritev2",
}  # fmt: skip
BY_PATH = {
    2: "open", 4: "stat", 6: "lstat", 21: "access", 82: "rename", 83: "mkdir", 84: "rmdir",
    86: "link", 87: "unlink", 137: "statfs",
}  # fmt: skip
BY_BOTH = {
    257: "openat", 258: "mkdirat", 262: "fstatat", 263: "unlinkat", 264: "renameat",
    265: "linkat", 316: "renameat2", 332: "statx",
}  # fmt: skip
FCNTL, LOCK_COMMANDS = 72, (fcntl.F_SETLK, fcntl.F_OFD_SETLK)
NEW_THREAD = (56, 435)
TRAPPED = [*BY_DESCRIPTOR, *BY_PATH, *BY_BOTH, FCNTL, *NEW_THREAD]

RECEIVE, SEND, CONTINUE = 0xC0502100, 0xC0182101, 1


class Call(NamedTuple):
    """Threads race, so a call is known by its place among its like, and not among all calls."""

    name: str
    file: str  # With N for each number, since those change from one start to the next.
    nth: int

    def __str__(self):
        return f"{self.name} {self.file} #{self.nth}"


class Interceptor:
    """With `kill`, the program is killed in place of the call. Otherwise the call fails."""

    def __init__(self, command, folder, log, target=None, kill=False):
        self.folder, self.target, self.kill = str(folder), target, kill
        self.counts, self.has_fired = Counter(), False
        # While this is set, nothing is counted, and the first call for which it holds fails.
        self.trigger = None
        ours, theirs = socket.socketpair()
        with ours, theirs, open(log, "ab") as output:
            launcher = [sys.executable, "-S", __file__, *map(str, command)]
            self.process = subprocess.Popen(launcher, stdin=theirs, stdout=output, stderr=output)
            listener = socket.recv_fds(ours, 1, 1)[1][0]
        threading.Thread(target=self.serve, args=[listener], daemon=True).start()

    def serve(self, listener):
        waiter = select.poll()
        waiter.register(listener, select.POLLIN)
        while waiter.poll()[0][1] & select.POLLIN:
            question = bytearray(80)
            try:
                fcntl.ioctl(listener, RECEIVE, question)
                id, thread, number, *arguments = struct.unpack("QI4xi12x6Q", question)
                error = self.judge(thread, number, arguments)
                answer = struct.pack("QqiI", id, 0, -error, 0 if error else CONTINUE)
                fcntl.ioctl(listener, SEND, answer)
            except FileNotFoundError:  # The caller has been killed.
                pass
        os.close(listener)

    def judge(self, thread, number, arguments):
        """The error that the call gets, or 0."""
        try:
            kind = self.describe(thread, number, arguments)
        except (OSError, OverflowError, ValueError):  # A bad descriptor or address.
            return 0
        if kind is None:
            return 0
        if self.trigger:
            if not self.trigger(*kind):
                return 0
            self.trigger = None
            return errno.EIO
        self.counts[kind] += 1
        if Call(*kind, self.counts[kind]) != self.target:
            return 0
        self.has_fired = True
        if self.kill:
            self.process.kill()
        return errno.EAGAIN if number in NEW_THREAD else errno.EIO

    def describe(self, thread, number, arguments):
        """The call's name and file, unless it is for something outside the folder."""
        if number in NEW_THREAD:
            with open(f"/proc/{thread}/comm") as parent:
                return "clone", re.sub(r"\d+", "N", parent.read().strip())
        if number in BY_PATH:
            name, path = BY_PATH[number], text_at(thread, arguments[0])
        elif number in BY_BOTH:
            name, path = BY_BOTH[number], text_at(thread, arguments[1])
            if not path.startswith("/"):
                path = os.path.join(file_of(thread, arguments[0]), path)
        elif number != FCNTL or arguments[1] in LOCK_COMMANDS:
            name, path = BY_DESCRIPTOR.get(number, "lock"), file_of(thread, arguments[0])
        else:
            return None
        if not f"{path}/".startswith(f"{self.folder}/"):
            return None
        return name, re.sub(r"\d[\da-f]*(?![a-z])", "N", os.path.relpath(path, self.folder))


def file_of(thread, descriptor):
    descriptor = ctypes.c_int(descriptor).value
    return os.readlink(f"/proc/{thread}/{'cwd' if descriptor < 0 else f'fd/{descriptor}'}")


def text_at(thread, address):
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        return os.fsdecode(os.pread(memory.fileno(), 1024, address).split(b"\0")[0])


def launch(command):
    """Installs the filter, sends its listener through standard input, and becomes `command`."""
    load_number, jump_if_equal, give, allow, ask = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FC00000
    steps = [(load_number, 0, 0, 0)]
    steps += [(jump_if_equal, len(TRAPPED) - n, 0, number) for n, number in enumerate(TRAPPED)]
    steps += [(give, 0, 0, allow), (give, 0, 0, ask)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    libc, parent = ctypes.CDLL(None), socket.socket(fileno=0)
    no_new_privileges, seccomp, set_filter, with_listener = 38, 317, 1, 8
    libc.prctl(no_new_privileges, 1, 0, 0, 0)
    socket.send_fds(parent, [b"."], [libc.syscall(seccomp, set_filter, with_listener, program)])
    os.execvp(command[0], command)


if __name__ == "__main__":
    launch(sys.argv[1:])
