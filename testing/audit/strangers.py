"""Someone with no credentials, who can reach every port."""

import contextlib
import http.client
import os
import random
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from socket import SO_RCVBUF, SOL_SOCKET

from answers import Record
from harness import BUCKET, Cluster, cleanup, expect, metrics, note, scenario
from raw import Connection, dial, handshake


def metrics_address(node):
    return node["metrics"].split("/")[2]


@scenario
def garbage_on_every_port():
    farm = Cluster("--s3")
    record = Record(farm)
    chance = random.Random(os.environ["AUDIT_SEED"])
    openings = [b"", b"\x16\x03\x01\xff\xff", b"\x16\x03\x03\x00\x40\x01", b"GET / HTTP/1.1\r\n"]
    openings += [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", b"POST /audit HTTP/1.1\r\nHost: x\r\n\r\n"]
    admin = farm.token("default", "all:*", flags=["--admin"])
    with record.load() as answered:
        for name, node in farm.nodes().items():
            for address in (node["address"], metrics_address(node)):
                for opening in openings * 10:
                    with contextlib.suppress(OSError), dial(address) as socket:
                        socket.sendall(opening + chance.randbytes(chance.choice([1, 99, 70_000])))
                with contextlib.suppress(OSError), handshake(address) as socket:
                    socket.sendall(chance.randbytes(70_000))
            for token in ["", admin[:-3], admin + "A"] + [admin] * (node["role"] != "gateway"):
                with contextlib.suppress(OSError):
                    expect(not Connection(node["address"], token).slots, f"S-1, S-3: {name}")
    expect(all(answered), "writes fail beside garbage")
    record.expect_whole("after the garbage")


def crowd(address_of, opening, each, files=None):
    """Leaves `each` unfinished connections at every node."""
    farm = Cluster("--s3", "--gateways=1", "--storage=3")
    record = Record(farm)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    nodes = farm.nodes()
    idle = {name: farm.resident_mib(name) for name in nodes}

    def hold(node):
        if files:
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (files, files))
        for _ in range(each):
            try:
                socket = cleanup.enter_context(dial(address_of(node), timeout=1))
            except OSError:
                break
            with contextlib.suppress(OSError):
                socket.sendall(opening)
        return len(os.listdir(f"/proc/{node['pid']}/fd"))

    with record.load() as answered, ThreadPoolExecutor(len(nodes)) as pool:
        note(f"open files: {dict(zip(nodes, pool.map(hold, nodes.values())))}")
        growth = {name: farm.resident_mib(name) - it for name, it in idle.items()}
        note(f"MiB more: {growth}")
        expect(max(growth.values()) < 256, "S-8: a stranger takes more than a node's budget")
        record.connect()
        for name, node in nodes.items():
            expect(is_alive(node), f"{name} fails /healthz, for which it would be restarted")
        time.sleep(5)
    expect(all(answered), "P6.b: writes fail beside a stranger's connections")
    record.expect_whole("beside the connections", within=10)


def is_alive(node):
    try:
        return ask(metrics_address(node), "GET", "/healthz")[0] == 200
    except OSError:
        return False


def ask(address, method, path, headers=None):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=2)) as connection:
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read()


@scenario
def unfinished_requests_for_metrics():
    crowd(metrics_address, b"GET /metrics HTTP/1.1\r\nX: " + b"x" * 300_000, 1200, files=1024)


@scenario
def idle_connections_for_metrics():
    crowd(metrics_address, b"", 1200, files=1024)


@scenario
def unfinished_handshakes():
    crowd(lambda node: node["address"], b"\x16\x03\x01\x3f\xff" + bytes(16_000), 1200)


@scenario
def unsigned_s3_requests():
    farm = Cluster()
    record = Record(farm)
    s3 = record.s3.client
    s3.put_object(Bucket=BUCKET, Key="public/file", Body=b"public")
    s3.put_object(Bucket=BUCKET, Key="private", Body=b"the secret")
    allow = '{"Effect": "Allow", "Principal": "*", "Action": "s3:%s", "Resource": "%s"%s}'
    listing = ', "Condition": {"StringLike": {"s3:prefix": "public/*"}}'
    statements = [allow % ("GetObject", f"arn:aws:s3:::{BUCKET}/public/*", "")]
    statements += [allow % ("ListBucket", f"arn:aws:s3:::{BUCKET}", listing)]
    s3.put_bucket_policy(Bucket=BUCKET, Policy=f'{{"Statement": [{", ".join(statements)}]}}')
    front = s3.meta.endpoint_url.removeprefix("http://")
    assert ask(front, "GET", f"/{BUCKET}/public/file") == (200, b"public")
    token = s3.list_objects_v2(Bucket=BUCKET, MaxKeys=2)["NextContinuationToken"]

    names = ["", "private", "public/../private", "public/%2e%2e/private", "public%2f..%2fprivate"]
    names += ["/private", "public/file"]
    queries = "acl tagging attributes uploads versions policy cors lifecycle delete location"
    queries = ["", *queries.split(), "partNumber=1", "versionId=null", "uploadId=x", "prefix="]
    for mode in ("", "list-type=2&", "versions&", "uploads&"):
        for more in ("prefix=", "prefix=object/", "marker=a", "start-after=a", "key-marker=a"):
            queries += [f"{mode}prefix=public/&{more}", f"{mode}{more}&prefix=public/"]
    queries += [f"list-type=2&prefix=public/&continuation-token={token}"]
    forged = [{}, {"x-amz-copy-source": f"{BUCKET}/private"}, {"Authorization": "AWS :"}]
    forged += [{"X-HTTP-Method-Override": "DELETE"}, {"Host": f"{BUCKET}.localhost"}]
    for method in ("GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS"):
        for path in (f"/{BUCKET}/{name}?{query}" for name in names for query in queries):
            for headers in forged:
                status, body = ask(front, method, path, headers)
                leaked = b"the secret" in body or b"<Key>object/" in body
                changed = method in ("PUT", "POST", "DELETE") and status < 300
                expect(not leaked and not changed, f"S-18: {method} {path} {headers}: {status}")
    assert ask(front, "GET", f"/{BUCKET}/public/file") == (200, b"public")
    for name in ("public/file", "private"):
        s3.delete_object(Bucket=BUCKET, Key=name)
    record.expect_whole("after unsigned requests")


@scenario
def stalled_public_downloads():
    farm = Cluster("--s3", "--gateways=1", "--gateway-memory=64MiB")
    record = Record(farm)
    s3 = record.s3.client
    s3.create_bucket(Bucket="public")
    policy = """{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
        "Resource": "arn:aws:s3:::public/*"}}"""
    s3.put_bucket_policy(Bucket="public", Policy=policy)
    s3.put_object(Bucket="public", Key="film", Body=bytes(30_000_000))
    front, idle = farm.nodes()["s3-0"]["address"], farm.resident_mib("s3-0")
    count = 1000
    for _ in range(count):
        socket = cleanup.enter_context(dial(front))
        socket.setsockopt(SOL_SOCKET, SO_RCVBUF, 4096)
        socket.sendall(b"GET /public/film HTTP/1.1\r\nHost: localhost\r\n\r\n")
    with record.load() as answered:
        time.sleep(15)
    growth = farm.resident_mib("s3-0") - idle
    note(f"the front has grown by {growth} MiB; streams: {streams(farm)}")
    expect(growth < count / 4, "a stalled transfer costs the front over 256 KiB")
    expect(all(answered), "writes fail beside a stranger's stalled downloads")
    expect(ask(front, "GET", "/public/film", {"Range": "bytes=0-9"})[0] == 206, "a small read")
    record.expect_whole("beside the stalled downloads")


def streams(farm):
    return sum(it for name, it in metrics(farm, "gateway-0").items() if name.startswith("streams{"))
