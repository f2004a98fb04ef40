"""Live uploads, and follows of them."""

import asyncio

import keelhaul
import pytest
from conftest import TIMEOUT_S, noise

PIECES = [b"a", noise(100), noise(16 << 10), noise(100_000), b"z"]


def test_a_follower_has_each_write_before_the_commit(client, old):
    with client.writer(*old, live=True, content_type="a/b") as writer:
        # The old object is what there is to follow, until the upload has begun.
        while (follower := client.follow(*old)).info:
            assert follower.read() == b"old"
        for piece in PIECES:
            writer.write(piece)
            assert follower.read(len(piece)) == piece
        assert (follower.content_type, client.get(*old)) == ("a/b", b"old")
        writer.abort()
    for _ in range(2):
        with pytest.raises(keelhaul.UploadAborted):
            follower.read()
    assert follower.info is None


def test_with_nothing_to_follow_it_is_not_found(client, bucket):
    with pytest.raises(keelhaul.NotFound):
        client.follow(bucket, "a", wait=0.05)


def test_asyncio_follows_from_an_offset_and_loses_nothing_to_a_cancel(bucket):
    async def main():
        async with keelhaul.AsyncClient() as client:
            async with client.writer(bucket, "a", live=True) as writer:
                await writer.write(b"skip:head")
                follower = await client.follow(bucket, "a", start=5, wait=TIMEOUT_S)
                assert await follower.read(1) == b"h"
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(follower.read(), 0.1)
                for piece in PIECES:
                    await writer.write(piece)
            assert b"".join([it async for it in follower]) == b"".join([b"ead", *PIECES])
            assert follower.info.version == writer.written.version

    asyncio.run(asyncio.wait_for(main(), TIMEOUT_S))
