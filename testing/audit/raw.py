"""A client that sends whatever it is told to, written from docs/spec alone."""

import os
import socket
import ssl
import struct
import time
from dataclasses import dataclass

HELLO, WELCOME, GOAWAY, PING, PONG, SLOTS, WANT_SLOTS = range(1, 8)
OPEN, HEAD, DATA, END, NOTE, CLOSE = range(0x10, 0x16)
WINDOW_UPDATE, WANT = 0x20, 0x21
OK, FORBIDDEN = 0, 0x210
OPERATIONS = {
    "put": 2,
    "get": 3,
    "head": 4,
    "delete": 5,
    "list": 6,
    "copy": 7,
    "create_bucket": 8,
    "delete_bucket": 9,
    "list_buckets": 10,
    "status": 11,
    "watch": 12,
    "create_multipart": 20,
    "complete": 21,
    "abort": 22,
    "list_parts": 23,
    "list_multiparts": 24,
    "apply": 30,
    "view": 40,
    "policy": 50,
    "configure": 70,
}


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def encode(message):
    """A protobuf message from {field number: an int, text, bytes, a message, or a list of them}."""
    out = b""
    for number, values in message.items():
        for value in values if isinstance(values, list) else [values]:
            if isinstance(value, int):
                out += varint(number << 3) + varint(value)
            else:
                value = encode(value) if isinstance(value, dict) else value
                value = value.encode() if isinstance(value, str) else value
                out += varint(number << 3 | 2) + varint(len(value)) + value
    return out


def decode(data):
    """{field number: a list of ints or bytes}"""
    fields, rest = {}, iter(data)

    def number():
        total = 0
        for place, byte in enumerate(rest):
            total |= (byte & 127) << 7 * place
            if byte < 128:
                break
        return total

    while tag := number():
        size = {1: 8, 5: 4}.get(tag & 7) or number()
        value = size if tag & 7 == 0 else bytes(next(rest) for _ in range(size))
        fields.setdefault(tag >> 3, []).append(value)
    return fields


def key(issued_ms=0):
    return {1: os.urandom(16), 2: issued_ms}


def handshake(address, protocols=("keelhaul/1",)):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(protocols)
    return context.wrap_socket(dial(address))


def dial(address, timeout=10):
    host, port = address.rsplit(":", 1)
    plain = socket.create_connection((host, int(port)), timeout)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return plain


@dataclass
class Answer:
    code: int | None = None  # Until CLOSE.
    payload: bytes = b""
    body: bytes = b""

    def __str__(self):
        return "none" if self.code is None else f"{self.code:04x} {self.payload[:90]!r}"


class Connection:
    def __init__(self, address, token, label=""):
        self.socket, self.buffer = handshake(address), b""
        self.slots, self.opened, self.answers = 0, 0, {}
        self.send(HELLO, 0, encode({1: token, 2: label}))
        self.serve_until(lambda: self.slots)

    def send(self, kind, stream, payload=b""):
        self.socket.settimeout(10)
        self.socket.sendall(struct.pack(">BBHI", kind, 0, len(payload), stream) + payload)

    def serve(self, wait=0.0):
        """Handles the frames that have come, and answers pings."""
        self.socket.settimeout(wait)
        try:
            if not (more := self.socket.recv(1 << 16)):
                raise ConnectionError("closed")
            self.buffer += more
        except (TimeoutError, ssl.SSLWantReadError):
            return False
        while len(self.buffer) >= 8:
            kind, _, length, stream = struct.unpack(">BBHI", self.buffer[:8])
            if len(self.buffer) < 8 + length:
                break
            payload, self.buffer = self.buffer[8 : 8 + length], self.buffer[8 + length :]
            self.handle(kind, self.answers.get(stream), payload)
        return True

    def handle(self, kind, answer, payload):
        if kind == PING:
            self.send(PONG, 0, payload)
        elif kind == SLOTS:
            self.slots = int.from_bytes(payload)
        elif kind == DATA:
            answer.body += payload[4:]
        elif kind == CLOSE:
            answer.code, answer.payload = int.from_bytes(payload[:2]), payload[2:]
        elif kind == GOAWAY:
            raise ConnectionError(f"GOAWAY {payload[4:6].hex()} {payload[6:]!r}")

    def serve_until(self, condition, within=5):
        deadline = time.monotonic() + within
        while not condition() and time.monotonic() < deadline:
            self.serve(0.05)
        return condition()

    def want_slots(self, count, within=5):
        if self.slots < self.opened + count:
            self.send(WANT_SLOTS, 0, struct.pack(">I", self.opened + count))
            self.serve_until(lambda: self.slots >= self.opened + count, within)
        return min(count, self.slots - self.opened)

    def open(self, operation, fields, credit=0):
        self.opened += 1
        request = encode({OPERATIONS[operation]: fields})
        self.send(OPEN, self.opened, struct.pack(">HH", 0, credit) + request)
        return self.answers.setdefault(self.opened, Answer())

    def call(self, operation, fields, within=5):
        """A whole request. A put's body is empty."""
        assert self.want_slots(1), "no slot"
        answer = self.open(operation, fields, credit=256)
        if operation in ("put", "apply"):
            self.send(END, self.opened)
        if not self.serve_until(lambda: answer.code is not None, within):
            self.send(CLOSE, self.opened, b"\x03\x01")
        return answer
