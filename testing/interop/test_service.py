"""The front as a service: its keys, its health, its place in a cluster, and clients that stall."""

import json
import os
import resource
import signal
import socket
import subprocess
import time
import tomllib
import unittest
import urllib.parse

from bench.compare.processes import free_port
from bench.compare.usage import memory_bytes

from .harness import (
    MIB,
    TIMEOUT_S,
    Front,
    RawCase,
    assert_no_crash,
    assert_no_crash_in,
    fetch,
    key_entry,
    noise,
    run,
)


def eventually(holds, what: str):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline, what
        time.sleep(0.1)


def exported(output: str) -> dict:
    """The environment after a command's `export` lines."""
    lines = [line.split("export ")[1] for line in output.splitlines() if "export " in line]
    return os.environ | dict(line.split("=", 1) for line in lines)


class Service(RawCase):
    def test_keys_come_and_go_and_one_that_has_expired_stops_no_other(self):
        self.put("a", b"x")
        keys, metrics = self.folder / "keys.toml", f"127.0.0.1:{free_port()}"
        first, second = (key_entry(name, "--grant=all:*") for name in ["first", "second"])
        expired = key_entry("expired", "--grant=all:*", "--lifetime=0s")
        keys.write_text(expired + first)
        front = Front("--keys", keys, "--metrics", metrics)
        self.addCleanup(front.stop)

        def status(key: str) -> int:
            url = front.client((key, "secret")).generate_presigned_url("get_object", self.at("a"))
            return fetch("GET", url)[0]

        def shows(line: str) -> bool:
            return line.encode() in fetch("GET", f"http://{metrics}/metrics")[1]

        self.assertEqual([status(it) for it in ["expired", "first", "second"]], [403, 200, 403])
        eventually(lambda: shows("keelhaul_s3_failing_keys 1"), "the expired key is counted")
        self.assertEqual(fetch("GET", f"http://{metrics}/readyz")[0], 200)
        self.assertTrue(shows('keelhaul_s3_requests_total{method="GET",status="403"} 2'))
        options = ["--prefix", "--keys", keys, "--access-key=first", "--endpoint", front.endpoint]
        url = run("keelhaul", "presign", f"kh://{self.bucket}", *options).strip() + "a"
        self.assertEqual(fetch("GET", url)[0], 200)

        keys.write_text(second)
        eventually(lambda: status("second") == 200, "the new key works")
        self.assertEqual([status("first"), fetch("GET", url)[0]], [403, 403])
        eventually(lambda: shows("keelhaul_s3_failing_keys 0"), "the expired key is forgotten")

    def test_a_cluster_has_a_front_that_outlasts_new_credentials(self):
        folder = self.folder / "cluster"
        self.addCleanup(run, "keelhaul", "cluster", "down", folder)
        shape = ["--gateways=1", "--storage=3", "--s3", "--detach"]
        environment = exported(run("keelhaul", "cluster", "up", folder, *shape))
        self.tool("aws", "s3", "mb", "s3://videos", env=environment)
        url = run("keelhaul", "presign", "--prefix", "--method=PUT", "kh://videos", env=environment)
        self.assertEqual(fetch("PUT", url.strip() + "a", b"x")[0], 200)
        publish = ["put-bucket-policy", "--bucket=videos", "--policy", self.open_policy("videos")]
        self.tool("aws", "s3api", *publish, env=environment)

        status = json.loads(run("keelhaul", "cluster", "status", folder, "--json"))
        self.assertNotIn("s3", {node["role"] for node in status["nodes"]})
        [front] = status["fronts"]
        home = folder / "nodes" / front["name"]
        self.assertFalse((home / "node.key").exists())
        with self.assertRaisesRegex(AssertionError, "admin token"):
            run("keelhaul", "admin", "status", "--config", home / "client.toml")
        run("keelhaul", "s3", "--config", home / "config.toml", "--check")

        for kind in ["authority", "token-key"]:
            for step in ["begin", "switch", "finish"]:
                run("keelhaul", "rotate", kind, folder, step)
        assert_no_crash_in(folder)
        run("keelhaul", "cluster", "down", folder)
        former, environment = (
            environment,
            exported(run("keelhaul", "cluster", "up", folder, "--detach")),
        )
        # Whoever has the owner's former token can work out the pair that went with it.
        with self.assertRaisesRegex(AssertionError, "InvalidAccessKeyId"):
            self.tool("aws", "s3", "ls", env=former)
        self.assertEqual(self.tool("aws", "s3", "cp", "s3://videos/a", "-", env=environment), "x")
        self.assertEqual(fetch("GET", environment["AWS_ENDPOINT_URL"] + "/videos/a"), (200, b"x"))
        self.assertNotIn(environment["AWS_SECRET_ACCESS_KEY"], (home / "log").read_text())

        status = json.loads(run("keelhaul", "cluster", "status", folder, "--json"))
        [gateway] = [node for node in status["nodes"] if node["role"] == "gateway"]
        os.kill(gateway["pid"], signal.SIGKILL)
        ready = front["metrics"].replace("metrics", "readyz")
        eventually(lambda: fetch("GET", ready)[0] == 503, "it is not ready with no gateway")
        assert_no_crash_in(folder, killed=[gateway["name"]])

    def own_cluster(self) -> dict:
        """The environment for a new cluster and its front, whose keys the test's requests now have."""
        folder = self.folder / "cluster"
        self.addCleanup(run, "keelhaul", "cluster", "down", folder)
        shape = ["--gateways=1", "--storage=3", "--s3", "--detach"]
        environment = exported(run("keelhaul", "cluster", "up", folder, *shape))
        config = tomllib.loads((folder / "client.toml").read_text())
        (folder / "other.toml").write_text(
            'label = "other"\n' + (folder / "client.toml").read_text()
        )
        self.use_front("--config", folder / "other.toml")
        self.s3.create_bucket(Bucket=self.bucket)
        self.front.endpoint = environment["AWS_ENDPOINT_URL"]
        return environment | {"TOKEN": config["token"]}

    def test_the_owners_pair_of_keys_is_revoked_with_its_token(self):
        environment = self.own_cluster()
        self.assertEqual(self.signed("PUT", "/a", b"A")[0], 200)
        operator = run(
            "keelhaul", "token", self.folder / "cluster", "--admin", "--subject=operator"
        )
        config = self.folder / "cluster" / "client.toml"
        config.write_text(config.read_text().replace(environment["TOKEN"], operator.strip()))
        run("keelhaul", "admin", "revoke", environment["TOKEN"], env=environment)
        eventually(lambda: self.signed("GET", "/a")[0] == 403, "the pair is refused")

    def test_p3_a_a_key_is_known_at_a_front_with_another_config(self):
        self.own_cluster()
        key = {"Idempotency-Key": "job"}
        self.assertEqual(self.signed("PUT", "/a", b"A", key)[0], 200)
        self.put("a", b"B")
        self.front.endpoint = self.s3.meta.endpoint_url
        self.assertEqual(self.signed("PUT", "/a", b"A", key)[0], 200)
        self.assert_holds("a", b"B")

    def test_one_process_serves_s3_too(self):
        command = ["keelhaul", "serve", self.folder / "store", "--s3=127.0.0.1:0"]
        log = self.folder / "log"
        with (
            log.open("w") as errors,
            subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=errors) as server,
        ):
            try:
                environment = exported("".join(server.stdout.readline() for _ in range(4)))
                self.tool("aws", "s3", "mb", "s3://videos", env=environment)
                self.assertIn("videos", run("keelhaul", "ls", env=environment))
                assert_no_crash("the server", log, server.poll() is None)
            finally:
                server.terminate()
        self.assertEqual(server.returncode, 0)

    @unittest.skipIf(resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 2000, "too few open files")
    def test_p5_stalled_clients_take_no_keys_streams_and_256_kib_each_at_most(self):
        resource.setrlimit(
            resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2
        )
        body, each = noise(16 * MIB), 300
        self.put("master", body)
        self.front = Front("--connections=1")
        self.addCleanup(self.front.stop)
        options = ["--prefix", "--method=GET,PUT", f"kh://{self.bucket}"]
        url = urllib.parse.urlsplit(self.tool("keelhaul", "presign", *options).strip())
        [idle] = memory_bytes([self.front.process.pid])

        def start(request: str) -> socket.socket:
            client = socket.create_connection((url.hostname, url.port), TIMEOUT_S)
            self.enterContext(client).sendall(f"{request}\r\n\r\n".encode())
            return client

        for number in range(each):
            get = start(f"GET {url.path}master HTTP/1.1\r\nConnection: close")
            self.assertEqual(get.recv(12), b"HTTP/1.1 200")
            put = start(f"PUT {url.path}{number} HTTP/1.1\r\nContent-Length: {len(body)}")
            put.sendall(body[:MIB])
        self.s3 = self.front.client()
        self.put("other", body)
        self.assert_holds("other", body)

        def cost() -> float:
            return (memory_bytes([self.front.process.pid])[0] - idle) / (2 * each)

        eventually(lambda: cost() <= 256 << 10, "the stalled clients cost 256 KiB each")
        # They have lost their memory, and nothing else.
        with get.makefile("rb") as answer:
            self.assertTrue(answer.read().endswith(body))
        put.sendall(body[MIB:])
        self.assertEqual(put.recv(12), b"HTTP/1.1 200")
        self.assert_holds(str(number), body)
