"""The bytes of every write follow from one number, so the judge can work out what each read should have given."""

import functools
import hashlib
import random

POOL = random.Random(0).randbytes(
    8_388_617
)  # A prime, so no wrong offset that is a power of two gives the right bytes.


def pieces(content, start, size):
    at = (content * 2_654_435_761 + start) % len(POOL)
    while size:
        yield (piece := memoryview(POOL)[at : at + size])
        at, size = 0, size - len(piece)


def body(content, size):
    return b"".join(pieces(content, 0, size))


@functools.cache
def digest(content, start, size):
    whole = hashlib.sha1()
    for piece in pieces(content, start, size):
        whole.update(piece)
    return whole.hexdigest()[:16]
