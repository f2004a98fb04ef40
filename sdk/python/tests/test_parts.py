"""One object, written in parts by separate processes."""

import asyncio
import io
import multiprocessing

import keelhaul
import pytest
from conftest import MIB, noise


def encode(bucket, upload_id, number):
    with keelhaul.Client() as client:
        client.upload(bucket, "film", upload_id).put(number, noise(MIB + number, number))


def test_processes_write_the_parts_of_one_object(client, bucket, tmp_path):
    upload = client.begin_upload(bucket, "film", content_type="video/mp2t")
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        pool.starmap(encode, [(bucket, upload.id, 2), (bucket, upload.id, 1)])
    (tmp_path / "4").write_bytes(b"four")
    fourth = upload.put_file(4, tmp_path / "4")
    with pytest.raises(ZeroDivisionError), upload.writer(3) as writer:
        writer.write(noise(MIB))
        _ = 1 / 0
    with pytest.raises(keelhaul.Error, match="not saved yet: 3"):
        upload.finish(4)
    third = upload.put(3, io.BytesIO(b"three"))
    assert upload.parts()[2:] == [third, fourth]
    assert [(it.name, it.id) for it in client.list_uploads(bucket)] == [("film", upload.id)]

    assert upload.finish(4, if_absent=True) == upload.finish(4, if_absent=True)
    assert client.get(bucket, "film") == noise(MIB + 1, 1) + noise(MIB + 2, 2) + b"threefour"
    assert client.head(bucket, "film").content_type == "video/mp2t"
    assert list(client.list_uploads(bucket)) == []


def test_an_upload_that_is_refused_or_aborted_leaves_the_object(client, old):
    upload = client.begin_upload(*old)
    upload.put(1, b"new")
    with pytest.raises(keelhaul.AlreadyExists):
        upload.finish(1, if_absent=True)
    with pytest.raises(keelhaul.Error, match="part"):
        upload.put(0, b"new")
    upload.abort()
    for call in [lambda: upload.finish(1), upload.parts, lambda: client.upload(*old, "no id")]:
        with pytest.raises(keelhaul.NotFound):
            call()


def test_parts_with_asyncio(client, bucket, tmp_path):
    async def frames():
        yield b"tw"
        yield b"o"

    async def main():
        async with keelhaul.AsyncClient() as other:
            upload = await other.begin_upload(bucket, "film")
            await (await other.begin_upload(bucket, "dropped")).abort()
            sent = await asyncio.gather(
                upload.put(1, b"one"), upload.put(2, frames()), upload.put_file(3, tmp_path / "3")
            )
            assert await upload.parts() == sent
            assert [it.id async for it in other.list_uploads(bucket)] == [upload.id]
            await upload.finish(3)

    (tmp_path / "3").write_bytes(b"three")
    asyncio.run(main())
    assert client.get(bucket, "film") == b"onetwothree"
