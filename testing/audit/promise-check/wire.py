"""A client of the native protocol, written from docs/spec alone. It shares no code with the project, and never retries."""

import asyncio
import collections
import contextlib
import ctypes
import os
import random
import ssl
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable

BLOCK = 16384
HELLO, WELCOME, GOAWAY, PING, PONG, SLOTS, WANT_SLOTS = range(1, 8)
OPEN, HEAD, DATA, END, NOTE, CLOSE = range(0x10, 0x16)
WINDOW_UPDATE, WANT, RECLAIM, FORFEIT = range(0x20, 0x24)
ON_ANSWER: list[Callable[..., None]] = []  # Each is told of every stream's end.
OPERATIONS = {
    "put": 2,
    "get": 3,
    "head": 4,
    "delete": 5,
    "list": 6,
    "copy": 7,
    "create_bucket": 8,
    "delete_bucket": 9,
    "watch": 12,
    "set": 13,
    "remove_version": 14,
    "list_versions": 16,
    "follow": 17,
    "probe": 80,
    "create_multipart": 20,
    "complete": 21,
    "abort": 22,
    "list_usage": 60,
    "configure": 70,
    "unknown": 999,
}
CODES = {
    0x101: "Busy",
    0x102: "Draining",
    0x110: "Unavailable",
    0x111: "Superseded",
    0x201: "Unauthenticated",
    0x210: "Forbidden",
    0x211: "Invalid",
    0x212: "Unsupported",
    0x220: "NotFound",
    0x221: "BucketNotFound",
    0x222: "VersionGone",
    0x223: "BadRange",
    0x224: "UploadNotFound",
    0x225: "NoFeed",
    0x226: "CursorExpired",
    0x227: "UploadAborted",
    0x230: "ConditionFailed",
    0x231: "KeyReused",
    0x232: "BucketExists",
    0x233: "BucketNotEmpty",
    0x234: "KeyExpired",
    0x235: "SourceChanged",
    0x240: "SizeMismatch",
    0x241: "ChecksumMismatch",
    0x242: "PartMismatch",
    0x250: "StorageFull",
    0x301: "Cancelled",
    0x302: "CreditKept",
    0x310: "OutcomeUnknown",
    0x311: "Internal",
}

CRCS = r"""#include <stdint.h>
#include <stddef.h>
static uint32_t A[256]; static uint64_t Z[256];
__attribute__((constructor)) static void tables(void) {
    for (int i = 0; i < 256; i++) {
        uint32_t a = i; uint64_t z = i;
        for (int k = 0; k < 8; k++) { a = a >> 1 ^ (a & 1 ? 0x82f63b78 : 0); z = z >> 1 ^ (z & 1 ? 0x9a6c9329ac4bc9b5 : 0); }
        A[i] = a; Z[i] = z;
    }
}
uint32_t crc32c(const uint8_t *p, size_t n) { uint32_t c = ~0u; while (n--) c = A[(c ^ *p++) & 255] ^ c >> 8; return ~c; }
uint64_t crc64(uint64_t c, const uint8_t *p, size_t n) { c = ~c; while (n--) c = Z[(c ^ *p++) & 255] ^ c >> 8; return ~c; }"""
with tempfile.TemporaryDirectory() as _folder:
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", f"{_folder}/c.so"],
        input=CRCS.encode(),
        check=True,
    )
    _c = ctypes.CDLL(f"{_folder}/c.so")
_c.crc32c.restype, _c.crc64.restype = ctypes.c_uint32, ctypes.c_uint64


def crc64(data, so_far=0):
    return _c.crc64(ctypes.c_uint64(so_far), data, ctypes.c_size_t(len(data)))


def block_sum(block, salt, offset):
    return _c.crc32c(block, ctypes.c_size_t(len(block))) ^ _c.crc32c(
        struct.pack(">QQ", salt, offset), ctypes.c_size_t(16)
    )


class Fixed(int):
    """A protobuf fixed64."""


def varint(n):
    return bytes([n & 127 | 128]) + varint(n >> 7) if n > 127 else bytes([n])


def encode(message):
    """A protobuf message from a dict of field numbers. Fields that are None are left out."""
    out = b""
    for number, value in message.items():
        if isinstance(value, Fixed):
            out += varint(number << 3 | 1) + struct.pack("<Q", value)
        elif isinstance(value, int):
            out += varint(number << 3) + varint(value)
        elif value is not None:
            value = (
                encode(value)
                if isinstance(value, dict)
                else value.encode()
                if isinstance(value, str)
                else value
            )
            out += varint(number << 3 | 2) + varint(len(value)) + value
    return out


def fields(data):
    at = 0

    def number():
        nonlocal at
        n = shift = 0
        while True:
            byte, at = data[at], at + 1
            n, shift = n | (byte & 127) << shift, shift + 7
            if byte < 128:
                return n

    while at < len(data):
        tag = number()
        if tag & 7 == 0:
            yield tag >> 3, number()
        else:
            size = 8 if tag & 7 == 1 else number()
            value, at = data[at : at + size], at + size
            yield tag >> 3, int.from_bytes(value, "little") if tag & 7 == 1 else value


def decode(data):
    return dict(fields(data))


def info(data):
    """An ObjectInfo or a Written."""
    it = decode(data)
    return {
        "version": it.get(1, 0),
        "size": it.get(2, 0),
        "crc": it.get(3, 0),
        "modified": it.get(4, 0),
    }


class Dates:
    """How far ahead of the true time keys are dated. After a restore the gateways may skip dates.

    Keys name their origin (O-73) only after a restore. Until then they are those of an older client.
    """

    ahead_ms, origin = 0, None


def new_key(dated=True):
    date = {2: int(time.time() * 1000) + Dates.ahead_ms, 4: Dates.origin}
    return {1: os.urandom(16)} | (date if dated else {})


class Error(Exception):
    """`definite` says that the server has told us that this attempt had no effect."""

    def __init__(self, code, why="", definite=False):
        super().__init__(f"{code}: {why}")
        self.code, self.why, self.definite = code, why, definite


class Stream:
    def __init__(self, connection, number, credit):
        self.connection, self.number, self.given, self.received = connection, number, credit, 0
        self.granted = self.spent = self.forfeited = 0
        self.wanted = self.head = self.note = self.closed = None
        self.is_sending, self.blocks, self.changed = True, collections.deque(), asyncio.Event()

    @property
    def credit(self):
        return self.granted - self.spent - self.forfeited if self.is_sending else 0

    async def until(self, test):
        """Returns when `test` holds or the stream has ended well, and raises if it has ended badly."""
        while not test() and self.closed is None:
            self.changed.clear()
            await self.changed.wait()
        if not test() and isinstance(self.closed, Error):
            raise self.closed

    async def answer(self):
        await self.until(lambda: False)
        return self.closed

    async def send(self, data, salt, start, stop, spoil=0):
        for at in range(start, stop, BLOCK):
            while not self.credit and self.closed is None:
                if self.wanted != self.granted:
                    self.wanted = self.granted
                    self.connection.frame(
                        WANT, self.number, struct.pack(">QI", self.granted, -((at - stop) // BLOCK))
                    )
                await self.until(lambda: self.credit or self.wanted != self.granted)
            if self.closed is not None:
                return
            block, self.spent = data[at : min(at + BLOCK, stop)], self.spent + 1
            self.connection.frame(
                DATA, self.number, struct.pack(">I", block_sum(block, salt, at) ^ spoil) + block
            )

    def stop_sending(self):
        self.connection.owed += self.credit
        self.is_sending = False

    def end(self, trailer):
        if self.closed is None:
            self.stop_sending()
            self.connection.frame(END, self.number, encode(trailer))

    def finish(self, how):
        if self.closed is None:
            self.stop_sending()
            self.closed = how
            self.connection.streams.pop(self.number)
            self.changed.set()

    def give(self, blocks):
        if self.closed is None:
            self.given, self.connection.given = self.given + blocks, self.connection.given + blocks
            self.connection.frame(
                WINDOW_UPDATE, self.number, struct.pack(">QQ", self.given, self.connection.given)
            )

    async def body(self, salt=0, offset=0):
        """Yields verified blocks. Credit is renewed only as they are taken, so a caller that waits stalls the stream."""
        while True:
            if self.given - self.received + len(self.blocks) <= 32:
                self.give(32)
            await self.until(lambda: self.blocks)
            if not self.blocks:
                return
            checksum, block = self.blocks.popleft()
            if checksum != block_sum(block, salt, offset):
                raise Error("BadBlock", f"at {offset}")
            offset += len(block)
            yield block


class Connection:
    @staticmethod
    def tls(ca):
        context = ssl.create_default_context(cafile=ca)
        context.set_alpn_protocols(["keelhaul/1"])
        return context

    @classmethod
    async def dial(cls, address, ca, token, label=""):
        """`ca` is the authority's file, or a whole context of TLS."""
        self, tls = cls(), ca if isinstance(ca, ssl.SSLContext) else cls.tls(ca)
        self.streams, self.dead, self.has_slots, self.heard = (
            {},
            None,
            asyncio.Event(),
            time.monotonic(),
        )
        self.address, self.token = address, token
        self.limit = self.opened = self.asked = self.callers = 0
        self.given = self.granted = self.owed = self.forfeited = self.allowance = (
            self.allowance_forfeited
        ) = 0
        try:
            self.reader, self.writer = await asyncio.open_connection(
                *address, ssl=tls, server_hostname="gateway.keelhaul", limit=1 << 20
            )
            self.frame(HELLO, 0, encode({1: token, 2: label}))
            kind, _, payload = await self.read()
        except (OSError, EOFError) as error:
            raise Error("NoDial", repr(error), definite=True) from None
        if kind != WELCOME:
            self.close()
            raise Error(CODES.get(int.from_bytes(payload[4:6]), "NoDial"), definite=True)
        self.ahead_ms = decode(payload).get(2, 0) - int(time.time() * 1000)
        self.wall_ahead_ms = self.ahead_ms - decode(payload).get(12, 0)  # O-2
        Dates.origin = decode(payload).get(10) or Dates.origin
        self.task = asyncio.create_task(self.serve())
        return self

    def frame(self, kind, stream, payload=b""):
        if not self.writer.is_closing():
            self.writer.write(struct.pack(">BBHI", kind, 0, len(payload), stream) + payload)

    async def read(self):
        kind, _, size, stream = struct.unpack(">BBHI", await self.reader.readexactly(8))
        self.heard = time.monotonic()
        return kind, stream, await self.reader.readexactly(size)

    def forfeit(self, stream, total, rise):
        self.forfeited, self.owed = self.forfeited + rise + self.owed, 0
        self.frame(FORFEIT, stream, struct.pack(">QQ", total, self.forfeited))

    async def serve(self):
        try:
            while not self.dead:
                self.take(*await self.read())
        except (OSError, EOFError) as error:
            self.close(Error("Lost", repr(error)[:80]))

    def take(self, kind, number, payload):
        stream = self.streams.get(number)
        if kind == GOAWAY and payload[4:6] != b"\0\0":
            self.close(
                Error("Violation" if payload[4] == 4 else "Lost", f"GOAWAY {payload[4:6].hex()}")
            )
        elif kind == GOAWAY:
            self.limit = -1
            self.has_slots.set()
        elif kind == PING:
            if self.owed:
                self.forfeit(0, self.allowance_forfeited, 0)
            self.frame(PONG, 0, payload)
        elif kind == SLOTS and self.limit >= 0:
            self.limit = int.from_bytes(payload)
            self.has_slots.set()
        elif kind == WINDOW_UPDATE:
            granted, total = struct.unpack(">QQ", payload)
            rise, self.granted = total - self.granted, total
            if number == 0:
                self.allowance = granted
            elif stream and stream.is_sending:
                stream.granted = granted
            else:
                self.owed += rise
        elif (
            kind == RECLAIM and number == 0 and (rise := self.allowance - self.allowance_forfeited)
        ):
            self.allowance_forfeited = self.allowance
            self.forfeit(0, self.allowance, rise)
        elif kind == RECLAIM and stream and (rise := stream.credit):
            stream.forfeited += rise
            self.forfeit(number, stream.forfeited, rise)
        elif stream and kind == HEAD:
            stream.head = decode(payload)
        elif stream and kind == NOTE:
            stream.note = decode(payload)
        elif stream and kind == DATA:
            stream.received += 1
            stream.blocks.append((int.from_bytes(payload[:4]), payload[4:]))
            if stream.received > stream.given:
                self.close(Error("Violation", "a block came with no credit"))
        elif stream and kind == CLOSE:
            code, payload = int.from_bytes(payload[:2]), payload[2:]
            why = code and decode(payload).get(1, b"").decode()
            stream.finish(
                Error(CODES.get(code, hex(code)), why, code >> 8 in (1, 2)) if code else payload
            )
        if stream:
            stream.changed.set()

    def close(self, error=None):
        self.dead = self.dead or error or Error("Lost", "closed by the client")
        self.writer.transport.abort()
        self.has_slots.set()
        for stream in list(self.streams.values()):
            stream.finish(self.dead)

    @property
    def is_usable(self):
        return not self.dead and self.limit >= 0

    @contextlib.asynccontextmanager
    async def open(self, operation, request, credit=0, time_left_ms=None):
        """One stream, which is cancelled if it is still open at the end of the block."""
        self.callers += 1
        try:
            while self.opened >= self.limit and self.is_usable:
                if self.opened + self.callers > self.asked:
                    self.asked = self.opened + self.callers
                    self.frame(WANT_SLOTS, 0, struct.pack(">I", self.asked))
                self.has_slots.clear()
                await self.has_slots.wait()
        finally:
            self.callers -= 1
        if not self.is_usable:
            raise Error("Lost", "before OPEN", definite=True)
        self.opened, self.given = self.opened + 1, self.given + credit
        stream = self.streams[self.opened] = Stream(self, self.opened, credit)
        number, start = random.getrandbits(64), time.monotonic()
        encoded = encode({1: Fixed(number), OPERATIONS[operation]: request, 15: time_left_ms})
        self.frame(OPEN, stream.number, struct.pack(">HH", 0, credit) + encoded)
        try:
            yield stream
        finally:
            if stream.closed is None:
                stream.finish(Error("Cancelled"))
                self.frame(CLOSE, stream.number, b"\x03\x01")
            for tell in ON_ANSWER:
                tell(self, number, operation, request, start, stream.closed)

    async def call(self, operation, request, time_left_ms=None, credit=0):
        async with self.open(operation, request, credit, time_left_ms) as stream:
            return await stream.answer()

    async def get(self, request):
        """A plain get of a whole object."""
        async with self.open("get", request, 16) as stream:
            await stream.until(lambda: stream.head is not None)
            return b"".join([block async for block in stream.body(stream.head.get(5, 0))])

    async def page(self, operation, request, time_left_ms=None):
        async with self.open(operation, request, 64, time_left_ms) as stream:
            return b"".join([block async for block in stream.body()])

    async def put(self, request, data):
        """A plain put. `request` has at least the bucket, the name and the key."""
        async with self.open("put", request | {7: Fixed(salt := random.getrandbits(64))}) as stream:
            await stream.send(data, salt, 0, len(data))
            stream.end({1: len(data), 2: Fixed(crc64(data))})
            return await stream.answer()
