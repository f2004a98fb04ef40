"""Usage and quotas."""

import asyncio
import errno
import time

import keelhaul
import pytest
from conftest import TIMEOUT_S, run


def test_o_141_a_bucket_at_its_quota_refuses_puts(client, bucket):
    client.put(bucket, "a", b"frames")
    run("keelhaul", "admin", "quota", "default", "--bucket", bucket, "--objects=1")
    deadline = time.monotonic() + TIMEOUT_S
    with pytest.raises(keelhaul.QuotaExceeded, match="has reached its quota") as refused:
        while time.monotonic() < deadline:
            client.put(bucket, "a", b"frames")
            time.sleep(0.05)
    assert (refused.value.errno, refused.value.kind) == (errno.EDQUOT, "StorageFull")

    async def ask():
        async with keelhaul.AsyncClient() as other:
            return await other.usage()

    for tenant in client.usage(), asyncio.run(ask()):
        own = tenant.buckets[bucket]
        assert (own.bytes, own.objects, own.quota_bytes, own.quota_objects) == (6, 1, None, 1)
        assert tenant.bytes == sum(it.bytes for it in tenant.buckets.values())
