"""Strangers, thieves, and changes of keys. They are dealt with the faults, while the load goes on."""

import asyncio
import contextlib
import http.client
import json
import os
import re
import socket
import ssl
import struct
import subprocess
import time
import urllib.parse
from pathlib import Path

from clients import S3, Native
from farm import CLIENTS, PORTS, shell, until
from faults import fault
from wire import Connection, Error

REVOKED_WITHIN_S = 8
STRANGERS_MIB = 64  # What strangers may add to a node, beside the ups and downs of the load.


def memory_mib(node, field):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) >> 10


def status_of(method, url):
    """Asks with no keys but those in the URL."""
    url = urllib.parse.urlsplit(url.strip())
    with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=45)) as connection:
        connection.request(method, f"{url.path}?{url.query}".removesuffix("?"))
        return connection.getresponse().status


def mint(farm, *options):
    return shell(farm.program, "token", farm.dir, "--grant=all:*", *options).strip()


async def is_welcome(address, tls, token):
    try:
        (await asyncio.wait_for(Connection.dial(address, tls, token), 10)).close()
    except (Error, TimeoutError):
        return False
    return True


def knock(node, port, data):
    """A connection that is reset when it is closed, or nothing if the node turns it away."""
    with contextlib.suppress(OSError):
        it = socket.create_connection((node.ip, port), 0.3)
        it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        it.sendall(data)
        return it


@contextlib.contextmanager
def bounded(nemesis, nodes, promises, what):
    """Claims that the nodes' memory hardly grew. It gives a test, for a flood to end early by."""
    before = {node: memory_mib(node, "VmRSS") for node in nodes}
    for node in nodes:
        Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")  # Forgets its peak.
    yield lambda: all(memory_mib(it, "VmHWM") - before[it] < 2 * STRANGERS_MIB for it in nodes)
    for node in nodes:
        grown = memory_mib(node, "VmHWM") - before[node]
        nemesis.claim(promises, grown <= STRANGERS_MIB, f"{what} took {grown} MiB of a {node.role}")


@fault(73, 126)
def strangers_at_the_ports(nemesis):
    """Noise and half a handshake at every node, and scrapes of the metrics that nobody waits for."""
    openings = [os.urandom(900), b"\x16\x03\x01\x3f\xff" + bytes(9000), b""] * 10
    held = [knock(it, PORTS[it.role], data) for it in nemesis.farm.all() for data in openings]
    node, end = nemesis.pick("gateway", "storage"), time.monotonic() + 10
    scrape = b"GET /metrics HTTP/1.1\r\nX: " + b"x" * 15_000 + b"\r\n\r\n"
    with bounded(nemesis, [node], [73, 126], "abandoned scrapes") as is_small:
        while time.monotonic() < end and is_small():
            batch = [knock(node, PORTS[node.role] + 1, scrape) for _ in range(48)]
            time.sleep(0.001)
            for it in filter(None, batch):
                it.close()
    for it in filter(None, held):
        it.close()


@fault(112, 126)
def strangers_at_a_front(nemesis):
    front, date = nemesis.pick("s3"), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    forged = (
        f"GET /videos/a HTTP/1.1\r\nhost: {front.ip}\r\nx-amz-date: {date}\r\na: {'x' * 30_000}\r\n"
        "x-amz-content-sha256: UNSIGNED-PAYLOAD\r\nauthorization: AWS4-HMAC-SHA256 "
        f"Credential={nemesis.scene['access_key']}/{date[:8]}/us-east-1/s3/aws4_request, "
        f"SignedHeaders={'a;' * 15_000}host, Signature={'0' * 64}\r\n\r\n"
    )
    form = (
        f"POST /videos HTTP/1.1\r\nhost: {front.ip}\r\ncontent-length: 1000000\r\n"
        "content-type: multipart/form-data; boundary=edge\r\n\r\n"
        '--edge\r\nContent-Disposition: form-data; name="file"\r\n\r\n'
    )
    with bounded(nemesis, [front], [112, 126], "unsigned forms that trickle") as is_small:
        held, end = (
            [knock(front, PORTS["s3"], form.encode()) for _ in range(16)],
            time.monotonic() + 5,
        )
        while time.monotonic() < end and is_small():
            for it in filter(None, held):
                with contextlib.suppress(OSError):
                    it.sendall(b"x")
            time.sleep(0.0005)
        for it in filter(None, held):
            it.close()
    with bounded(nemesis, [front], [112, 126], "a forged signature"):
        if it := knock(front, PORTS["s3"], forged.encode()):
            time.sleep(2)
            it.close()


@fault(122, 123, 128)
def wrong_credentials(nemesis):
    farm, scene = nemesis.farm, nemesis.scene
    expired, gateway = mint(farm, "--lifetime=1s"), farm.all("gateway")[0]
    forged = ".".join([*scene["token"].split(".")[:2], scene["reader"].split(".")[2]])
    time.sleep(3)

    def expect(promise, right, what, node, token=scene["token"], change=None):
        tls = Connection.tls(scene["ca"])
        tls.check_hostname = False
        if change:
            change(tls)
        is_in = asyncio.run(is_welcome((node.ip, PORTS[node.role]), tls, token))
        nemesis.claim([promise], is_in == right, f"{what} at a {node.role} is welcome: {is_in}")

    def go_back(tls):
        tls.maximum_version = ssl.TLSVersion.TLSv1_2

    expect(123, True, "a true token", gateway)
    expect(123, False, "a forged token", gateway, forged)
    # Expiry goes by the gateway's clock, which an earlier fault may have put back.
    if int(gateway.environment.get("WALL_SHIFT_S", 0)) >= 0:
        expect(123, False, "an expired token", gateway, expired)
    expect(122, False, "an old TLS", gateway, change=go_back)
    expect(
        128,
        False,
        "an unknown protocol",
        gateway,
        change=lambda it: it.set_alpn_protocols(["keelhaul/99"]),
    )
    for node in farm.all("storage", "catalog", "keeper"):
        expect(122, False, "an admin's token", node)

    async def tamper():
        link = await Native(scene).dial(gateway.name)
        os.write(
            link.writer.get_extra_info("socket").fileno(), b"\x17\x03\x03\x00\x40" + os.urandom(64)
        )
        await asyncio.wait([link.task], timeout=5)
        return link.dead

    nemesis.claim([128], asyncio.run(tamper()), "a connection outlived a forged TLS record")
    for path in farm.dir.rglob("*"):
        if path.suffix == ".key" or path.name in ("client.toml", "keys.toml"):
            nemesis.claim([127], not path.stat().st_mode & 0o077, f"others can read {path.name}")


def dropped_by(scene, work):
    """Runs `work` beside a connection to each gateway, and says which of those have ended."""

    async def watch():
        links = [await Native(scene).dial(it) for it in scene["gateways"]]
        await asyncio.to_thread(work, lambda: all(it.dead for it in links))
        dropped = [bool(it.dead) for it in links]
        for link in links:
            link.close()
        return dropped

    return asyncio.run(watch())


@fault(125)
def revoke_a_token(nemesis):
    scene = nemesis.scene | {"token": mint(nemesis.farm, "--subject=leaver")}

    def revoke(have_all_ended):
        shell(*nemesis.farm.command("admin", "revoke", scene["token"]))
        until(have_all_ended, REVOKED_WITHIN_S)

    nemesis.claim([125], all(dropped_by(scene, revoke)), "a revoked token has kept a connection")
    for address in scene["gateways"].values():
        is_in = asyncio.run(is_welcome(address, Connection.tls(scene["ca"]), scene["token"]))
        nemesis.claim([125], not is_in, "a revoked token is welcome")


@fault(129)
def revoke_urls(nemesis):
    """One URL has the fronts' own key, and the other a key of a tenant with a bucket of the same name."""
    farm, scene = nemesis.farm, nemesis.scene
    for keys in (it.home / "keys.toml" for it in farm.fronts()):
        if '"neighbour"' not in (text := keys.read_text()):
            text += f'\n[[key]]\naccess_key = "neighbour"\nsecret_key = "{scene["secret_key"]}"\n'
            (new := keys.with_suffix(".new")).touch(0o600)
            new.write_text(f'{text}token = "{scene["neighbour"]}"\n')
            new.replace(keys)
    time.sleep(2.5)
    first, fronts = next(iter(scene["fronts"].values())), scene["fronts"].values()
    for key in (scene["access_key"], "neighbour"):
        options = ["--keys", keys, "--access-key", key]
        url = shell(
            *farm.command(
                "presign", "kh://settings/open/", "--prefix", f"--endpoint=http://{first}", *options
            )
        )

        def answers(method, name, url=url):
            return {status_of(method, url.strip().replace(first, it) + name) for it in fronts}

        nemesis.claim([129], answers("GET", "none") == {404}, "a URL does not reach its prefix")
        refusals = answers("PUT", "new") | answers("GET", "../shut")
        nemesis.claim([129], refusals <= {400, 403}, f"beyond its rights a URL got {refusals}")
        if farm.run("presign", "--revoke", url.strip(), *options).returncode == 0:
            nemesis.claim([129], answers("GET", "none") == {403}, "a revoked URL still works")


@fault(104)
def rotate_the_authority(nemesis):
    def rotate(_):
        for what, *step in [
            ["certificates"],
            *(["authority", it] for it in ("begin", "switch", "finish")),
        ]:
            shell(nemesis.farm.program, "rotate", what, nemesis.farm.dir, *step)
            time.sleep(5 if step else 2)

    nemesis.claim([104], not any(dropped_by(nemesis.scene, rotate)), "a connection was dropped")


@fault(106)
def another_kind_of_front(nemesis):
    """A front that is started by hand. If it takes the same pair of keys, it must know the same writes."""
    scene, name = nemesis.scene, f"repeated/{os.urandom(8).hex()}"
    client = S3(scene | {"fronts": scene["fronts"] | {"own": f"{CLIENTS}:9100"}})
    command = nemesis.farm.command("s3", f"--listen={CLIENTS}:9100", "--json")

    def send(via, method, data=b"", headers=None):
        return client.exchange(
            {"limit": 45, "via": via, "bucket": "settings"}, method, name, None, data, headers
        )

    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as front:
        try:
            json.loads(front.stdout.readline())
            key = {"idempotency-key": "job"}
            if send("s3-0", "PUT", b"A", key).status == send("s3-1", "PUT", b"B").status == 200:
                send("own", "PUT", b"A", key)
                nemesis.claim(
                    [3, 106], send("s3-0", "GET").data != b"A", "a repeat undid a later put"
                )
        finally:
            front.kill()


def steal_the_owners_token(nemesis):
    """The last thing that a run does, since all its clients use that token."""
    farm, scene = nemesis.farm, nemesis.scene
    nemesis.kind, nemesis.struck = "steal-the-owners-token", []
    targets = [f"--endpoint=http://{it}" for it in scene["fronts"].values()]
    urls = [shell(*farm.command("presign", "kh://settings/none", it)) for it in targets]
    text = (farm.dir / "client.toml").read_text()
    (config := farm.dir / "operator.toml").write_text(
        text.replace(farm.token, mint(farm, "--admin", "--subject=operator"))
    )
    shell(farm.program, "admin", "revoke", farm.token, "--config", config)
    for step in ("begin", "switch", "finish"):
        shell(farm.program, "rotate", "token-key", farm.dir, step)
        time.sleep(2)
    is_shut = until(lambda: all(status_of("GET", it) != 404 for it in urls), REVOKED_WITHIN_S)
    nemesis.claim([125], is_shut, "S3 keys that come of a revoked token still work")
