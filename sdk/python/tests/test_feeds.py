"""Feeds of changes, and gets that wait."""

import asyncio
from itertools import islice

import keelhaul
import pytest
from conftest import TIMEOUT_S


@pytest.fixture
def feed(client, bucket):
    client.create_bucket(f"{bucket}-feed", feed=True)
    return f"{bucket}-feed"


def test_a_watch_gives_each_change_and_goes_on_from_a_cursor(client, feed):
    client.put(feed, "in/early", b"")
    watch = client.watch(feed, "in/")
    began = watch.cursor
    client.put(feed, "out/a", b"")
    written = client.put(feed, "in/a", b"bytes")
    client.delete(feed, "in/a")

    put, delete = islice(watch, 2)
    assert (put.name, put.kind, put.version, put.size) == ("in/a", "put", written.version, 5)
    assert (delete.name, delete.kind, delete.version) == ("in/a", "delete", written.version)
    assert next(client.watch(feed, "in/", after=began)).kind == "put"
    assert next(client.watch(feed, "in/", after=put.cursor)).kind == "delete"
    assert next(client.watch(feed, "in/e", after="start")).name == "in/early"


def test_a_watch_needs_a_feed_and_a_cursor_of_it(client, bucket, feed):
    for where, after, kind in [(bucket, "now", "NoFeed"), (feed, "nonsense", "Invalid")]:
        with pytest.raises(keelhaul.Error) as refusal:
            client.watch(where, after=after)
        assert refusal.value.kind == kind


def test_o_107_an_added_feed_has_the_later_writes(client, bucket):
    client.put(bucket, "before", b"")
    client.add_feed(bucket)
    client.put(bucket, "after", b"")
    assert next(client.watch(bucket, after="start")).name == "after"


def test_a_get_waits_and_a_cancelled_watch_loses_nothing(client, feed):
    async def main():
        async with keelhaul.AsyncClient() as other:
            watch = await other.watch(feed)
            get = asyncio.create_task(other.get(feed, "late", wait=TIMEOUT_S))
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(watch), 0.2)
            assert not get.done()
            await other.put(feed, "late", b"bytes")
            assert (await get, (await anext(watch)).name) == (b"bytes", "late")

    asyncio.run(main())
    with pytest.raises(keelhaul.NotFound):
        client.get(feed, "never", wait=0.01)
