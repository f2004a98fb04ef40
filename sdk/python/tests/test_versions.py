"""Kept versions, undo, and changes of metadata."""

import asyncio
import time
from datetime import UTC, datetime, timedelta

import keelhaul
import pytest
from keelhaul import BucketSettings, UndoSummary


def moment():
    time.sleep(0.005)
    now = datetime.now(UTC)
    time.sleep(0.005)
    return now


def test_a_kept_version_is_listed_read_copied_put_back_and_removed(client, bucket):
    assert client.bucket_settings(bucket) == BucketSettings("off", False)
    client.keep_old(bucket, "forever")
    assert client.bucket_settings(bucket) == BucketSettings("forever", False)
    old = client.put(bucket, "a", b"old", content_type="a/b").version
    new = client.put(bucket, "a", b"new").version
    client.copy(bucket, "a", bucket, "ab", source_version=old)
    listed = client.list_versions(bucket, "a", exact=True)
    assert [(it.version, it.current) for it in listed] == [(new, True), (old, False)]
    client.delete(bucket, "a")
    assert [it.name for it in client.list_versions(bucket)] == ["a", "a", "ab"]
    assert next(client.list_versions(bucket, markers=True)).is_marker
    assert client.get(bucket, "a", version=old) == client.get(bucket, "ab") == b"old"
    assert client.head(bucket, "a", version=old).content_type == "a/b"

    assert client.undo(bucket, "a", version=old) == UndoSummary(restored=1)
    assert [client.delete_version(bucket, "a", old) for _ in range(2)] == [True, False]
    assert client.get(bucket, "a") == b"old"
    with pytest.raises(keelhaul.NotFound):
        client.undo(bucket, "a", version=old)


def test_a_prefix_is_put_back_with_asyncio(client, bucket):
    async def main():
        async with keelhaul.AsyncClient() as other:
            await other.keep_old(bucket, timedelta(days=1))
            await asyncio.gather(*(other.put(bucket, it, it.encode()) for it in names))
            since, seen = moment(), []
            await asyncio.gather(*(other.delete(bucket, it) for it in names[1:]))
            await other.put(bucket, "show/new", b"")
            how = {"prefix": True, "since": since}
            planned = await other.undo(bucket, "show/", dry_run=True, **how)
            assert len([it async for it in other.list_versions(bucket) if it.current]) == 2
            done = await other.undo(bucket, "show/", progress=seen.append, **how)
            assert planned == done == UndoSummary(restored=1199, unchanged=1)
            assert sorted(it.name for it in seen) == names
            assert await other.undo(bucket, "show/", **how) == UndoSummary(unchanged=1200)

    names = [f"show/{n:04}" for n in range(1200)]
    asyncio.run(main())
    assert [it.name for it in client.list(bucket)] == [*names, "show/new"]
    assert client.get(bucket, names[-1]) == names[-1].encode()


def test_a_lock_holds(client, bucket):
    client.keep_old(bucket, "2d", lock=True)
    version = client.put(bucket, "a", b"old").version
    with pytest.raises(keelhaul.PermissionDenied):
        client.delete_version(bucket, "a", version)
    with pytest.raises(keelhaul.PermissionDenied):
        client.keep_old(bucket, 60)
    assert client.bucket_settings(bucket) == BucketSettings(timedelta(days=2), True)


def test_set_metadata_changes_only_what_it_is_given(client, bucket):
    first = client.put(bucket, "a", b"x", content_type="a/b", attributes={"k": "1", "old": ""})
    new = client.set_metadata(bucket, "a", attributes={"qc": "ok"}, remove_attributes=["old"])
    found = client.head(bucket, "a")
    assert (found.version, found.content_type) == (new.version, "a/b")
    assert found.attributes == {"k": "1", "qc": "ok"}
    with pytest.raises(keelhaul.ConditionFailed):
        client.set_metadata(bucket, "a", content_type="c/d", if_version=first.version)
    client.set_metadata(bucket, "a", replace=True)
    assert (client.head(bucket, "a").attributes, client.get(bucket, "a")) == ({}, b"x")


def test_what_is_unclear_is_refused(client, old):
    naive = datetime.now(UTC).replace(tzinfo=None)
    for how in [{}, {"version": 1, "since": 5}, {"since": naive}, {"since": "6M"}, {"since": -1}]:
        with pytest.raises(ValueError):
            client.undo(*old, **how)
    with pytest.raises(ValueError, match="off or forever"):
        client.keep_old(old[0], 0)
    with pytest.raises(TypeError):
        client.keep_old(old[0], True)
    with pytest.raises(TypeError):
        client.set_metadata(*old, remove_attributes="qc")


def test_an_undo_that_spares_a_name_reports_all_that_it_has_put_back(client, bucket):
    client.keep_old(bucket, "forever")
    names = [f"show/{n:02}" for n in range(20)]
    for name in names:
        client.put(bucket, name, b"good")
    how = {"prefix": True, "since": moment()}
    for _ in range(2):
        for name in names[1:]:
            client.delete(bucket, name)
        client.put(bucket, names[0], b"other")
        seen = []
        try:
            client.undo(bucket, "show/", progress=seen.append, **how)
        except keelhaul.ConditionFailed:
            assert sorted(it.name for it in seen if it.outcome == "restored") == names[1:]
            return
    pytest.fail("the second undo spared nothing")
