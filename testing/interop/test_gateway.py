"""A gateway that serves S3 itself: its place in a cluster, and what HTTP clients can do to it."""

import json
import os
import resource
import signal
import socket
import ssl
import subprocess
import time
import unittest
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from bench.compare.usage import memory_bytes

from .harness import (
    MIB,
    TIMEOUT_S,
    GatewayFront,
    RawCase,
    assert_no_crash_in,
    cluster,
    fetch,
    noise,
    run,
)
from .test_service import eventually, exported


class OwnGateway(RawCase):
    def up(self, *settings: str) -> dict:
        self.home = self.folder / "cluster"
        self.addCleanup(run, "keelhaul", "cluster", "down", "--force", self.home)
        shape = ["--gateways=1", "--storage=3", "--gateway-s3", "--detach"]
        shape += [f"--set=gateway.{it}" for it in settings]
        environment = exported(run("keelhaul", "cluster", "up", self.home, *shape))
        self.front = GatewayFront(self.home)
        self.front.environment = environment
        self.assertEqual(environment["AWS_ENDPOINT_URL"], self.front.endpoint)
        self.tool("keelhaul", "mb", f"kh://{self.bucket}")
        return environment

    def test_a_new_gateway_serves_s3_too_and_a_revoked_token_ends_its_keys(self):
        self.up()
        self.assertEqual(self.signed("PUT", "/a", b"A")[0], 200)
        counted = b'keelhaul_s3_requests_total{method="PUT",status="200"} 1\n'
        self.assertIn(counted, fetch("GET", self.front.node["metrics"])[1])
        config = self.front.keys_file.with_name("config.toml")
        run("keelhaul", "gateway", "--config", config, "--check")
        with self.assertRaisesRegex(AssertionError, "s3.memory.* it needs 48MiB"):
            run("keelhaul", "gateway", "--config", config, "--check", "--set=s3.memory=32MiB")

        run("keelhaul", "cluster", "add", self.home, "gateway", "--no-wait")
        status = json.loads(run("keelhaul", "cluster", "status", self.home, "--json"))
        self.front.endpoint = status["s3"]["gateway-1"]
        self.assertEqual(self.signed("GET", "/a"), (200, b"A"))
        owner = (self.home / "client.toml").read_text()
        token = owner.split('token = "')[1].split('"')[0]
        operator = run("keelhaul", "token", self.home, "--admin", "--subject=operator").strip()
        (self.home / "client.toml").write_text(owner.replace(token, operator))
        self.tool("keelhaul", "admin", "revoke", token)
        eventually(lambda: self.signed("GET", "/a")[0] == 403, "the pair is refused")
        assert_no_crash_in(self.home)

    def test_a_mirror_that_cannot_save_its_place_holds_up_no_public_read(self):
        self.up()
        self.assertEqual(self.signed("PUT", "/a", b"A")[0], 200)
        self.open_bucket(self.front.client())
        config, bucket = self.home / "client.toml", f"kh://{self.bucket}"
        source = ["--config", cluster() / "client.toml"]
        run("keelhaul", "bucket", "set", bucket, "--feed", *source)
        route = [bucket, f"{bucket}/copy/", *source, "--dest-config", config]
        run("keelhaul", "mirror", *route, "--once")
        mirror = subprocess.Popen(["keelhaul", "mirror", *route], stderr=subprocess.DEVNULL)
        self.addCleanup(mirror.wait)
        self.addCleanup(mirror.kill)
        nodes = json.loads(run("keelhaul", "cluster", "status", self.home, "--json"))["nodes"]
        silent = [it["pid"] for it in nodes if it["name"] in ("storage-1", "storage-2")]
        show = ["keelhaul", "bucket", "show", bucket, "--config", config, "--timeout=5s"]

        def tell(number: int):
            for pid in silent:
                os.kill(pid, number)

        def is_a_save_waiting() -> bool:
            # A shard that has noticed the silence refuses the save, so it may take several tries.
            tell(signal.SIGCONT)
            time.sleep(3)
            tell(signal.SIGSTOP)
            time.sleep(4)
            return subprocess.run(show, check=False, capture_output=True).returncode != 0

        self.addCleanup(tell, signal.SIGCONT)
        self.assertTrue(any(is_a_save_waiting() for _ in range(20)))
        self.assertEqual(fetch("GET", f"{self.front.endpoint}/{self.bucket}/a"), (200, b"A"))

    def test_a_put_that_is_under_way_outlasts_the_signal_to_stop(self):
        self.up()
        body = noise(2 * MIB)
        head = f"Content-Length: {len(body)}\r\nExpect: 100-continue\r\n"
        put = self.start(self.url("a", "PUT"), "PUT", head)
        self.assertEqual(put.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
        run("kill", self.front.node["pid"])
        ready = self.front.node["metrics"].replace("metrics", "readyz")
        eventually(lambda: fetch("GET", ready)[0] == 503, "it says that it is not ready")
        put.sendall(body)
        self.assertEqual(put.recv(12), b"HTTP/1.1 200")

    @unittest.skipIf(resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 2000, "too few open files")
    def test_p5_https_clients_that_stall_stay_in_the_budget_and_hold_up_no_native_stream(self):
        resource.setrlimit(
            resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2
        )
        self.up("node.memory=256MiB", "s3.tls_certificate=node.pem", "s3.tls_key=node.key")
        body, bucket, places = noise(16 * MIB), f"kh://{self.bucket}", 256
        (self.folder / "master").write_bytes(body)
        self.tool("keelhaul", "cp", "master", f"{bucket}/master")
        deep = self.folder.joinpath("names", *["&" * 200] * 4)
        deep.mkdir(parents=True)
        for number in range(1000):
            (deep / str(number)).touch()
        self.tool("keelhaul", "cp", "-r", "names", f"{bucket}/names/")
        url = self.tool("keelhaul", "presign", "--prefix", "--method=GET,PUT", bucket)
        url = urllib.parse.urlsplit(url.strip())
        listing = self.front.client().generate_presigned_url(
            "list_objects", {"Bucket": self.bucket}
        )
        listing = listing.removeprefix(self.front.endpoint)
        [idle] = memory_bytes([self.front.node["pid"]])
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE

        def connect() -> socket.socket:
            return self.enterContext(socket.create_connection((url.hostname, url.port), TIMEOUT_S))

        def start(line: str, headers: str = "Connection: close") -> socket.socket:
            client = self.enterContext(tls.wrap_socket(connect()))
            client.sendall(f"{line} HTTP/1.1\r\nHost: {url.netloc}\r\n{headers}\r\n\r\n".encode())
            return client

        lists = set()
        for number in range(places // 3 - 5):
            get = start(f"GET {url.path}master")
            self.assertEqual(get.recv(12), b"HTTP/1.1 200")
            put = start(f"PUT {url.path}{number}", f"Content-Length: {len(body)}")
            put.sendall(body[: MIB + 1000])
            # Each answer has megabytes, which nobody reads.
            lists.add(start(f"GET {listing}", "Connection: keep-alive").recv(12))
        self.assertEqual(lists, {b"HTTP/1.1 200", b"HTTP/1.1 503"})
        for _ in range(2 * places):
            connect().sendall(b"\x16\x03\x01\x40\x00" + bytes(16_000))

        def copy(number: int) -> bool:
            self.tool("keelhaul", "cp", "master", f"{bucket}/native-{number}")
            self.tool("keelhaul", "cp", f"{bucket}/native-{number}", f"back-{number}")
            return (self.folder / f"back-{number}").read_bytes() == body

        self.assertLess(memory_bytes([self.front.node["pid"]])[0] - idle, 256 * MIB)
        with ThreadPoolExecutor() as pool:
            self.assertTrue(all(pool.map(copy, range(4))))
        metrics = fetch("GET", self.front.node["metrics"])[1]
        self.assertLessEqual(
            int(metrics.split(b"\nkeelhaul_s3_connections ")[1].split()[0]), places
        )
        eventually(
            lambda: memory_bytes([self.front.node["pid"]])[0] - idle < 128 * MIB,
            "they hold no more than the front's half",
        )
        with get.makefile("rb") as answer:
            self.assertTrue(answer.read().endswith(body))
        put.sendall(body[MIB + 1000 :])
        self.assertEqual(put.recv(12), b"HTTP/1.1 200")
        assert_no_crash_in(self.home)
