"""Strangers, and keys that are revoked or idle, take nothing that signed clients need."""

import json
import os
import signal
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .harness import (
    MIB,
    TIMEOUT_S,
    GatewayFront,
    RawCase,
    answer_on,
    form_body,
    header_lines,
    key_entry,
    noise,
)
from .relay import Relay


class Crowding(RawCase):
    def test_a_key_whose_token_has_ended_keeps_no_connection(self):
        keys = self.folder / "keys.toml"
        ended = key_entry("ended", "--grant=all:*", "--lifetime=0s")
        keys.write_text(ended + key_entry("good", "--grant=all:*"))
        self.use_front("--keys", keys, "--max-clients=4")
        for _ in range(4):
            self.assertEqual(self.start_signed("GET", "/a").recv(12), b"HTTP/1.1 403")
        # Less than the time after which idle connections are closed.
        good = self.front.client(("good", "secret"), read_timeout=45)
        self.assertEqual(good.list_objects_v2(Bucket=self.bucket)["KeyCount"], 0)

    def test_p5_no_url_or_key_holds_every_connection(self):
        keys = self.folder / "keys.toml"
        keys.write_text("".join(key_entry(name, "--grant=all:*") for name in ["rude", "other"]))
        self.use_front("--keys", keys, "--max-clients=64")
        url = self.s3.generate_presigned_url("get_object", self.at("absent"))
        for start in lambda: self.start(url, "GET"), lambda: self.start_signed("GET", "/absent"):
            statuses = []
            while b"HTTP/1.1 503" not in statuses:
                connection = start()
                # Less than the time after which idle connections are closed.
                connection.settimeout(45)
                statuses.append(connection.recv(12))
            self.assertEqual(statuses[0], b"HTTP/1.1 404")
        self.s3 = self.front.client(("other", "secret"), read_timeout=45)
        self.assertEqual(self.names(), [])

    def test_p5_a_multi_delete_that_has_taken_effect_is_not_refused_for_want_of_memory(self):
        self.use_front("--memory=32MiB")
        names = "".join(f"<Object><Key>{number:01000}</Key></Object>" for number in range(100))
        body = f"<Delete>{names}</Delete>".encode()

        def admit(length):
            headers = {"Content-Length": str(length), "Expect": "100-continue"}
            connection = self.start_signed("POST", "?delete", headers)
            self.assertEqual(connection.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
            return connection

        # These have all that their key may.
        first, *_ = [admit(4 * MIB) for _ in range(8)]
        first.sendall(body.ljust(4 * MIB))
        self.assertEqual(answer_on(first).read().count(b"<Deleted>"), 100)

    def test_a_signed_form_makes_no_room_for_strangers(self):
        self.use_front("--max-clients=4")
        form, file = self.s3.generate_presigned_post(self.bucket, "a"), noise(24 * MIB)
        body = form_body(form, file)
        upload = self.start_post(form, body)
        upload.sendall(body[:-MIB])
        for _ in range(6):
            self.assertEqual(self.start(form["url"], "GET").recv(12), b"HTTP/1.1 403")
        upload.sendall(body[-MIB:])
        self.assertEqual(answer_on(upload).status, 204)
        self.assert_holds("a", file)

    def test_lists_that_strangers_do_not_read_leave_room_for_the_largest_form(self):
        allowed = {"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket"}
        policy = {"Statement": [allowed | {"Resource": f"arn:aws:s3:::{self.bucket}"}]}
        self.s3.put_bucket_policy(Bucket=self.bucket, Policy=json.dumps(policy))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda number: self.put(f"{number:+>1000}"), range(300)))
        self.use_front("--memory=16MiB")
        url, statuses = urllib.parse.urlsplit(self.front.endpoint), set()
        for _ in range(45):
            stranger = self.enterContext(socket.socket())
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            stranger.settimeout(TIMEOUT_S)
            stranger.connect((url.hostname, url.port))
            stranger.sendall(f"GET /{self.bucket}?encoding-type=url HTTP/1.1\r\n\r\n".encode())
            statuses.add(stranger.recv(12))
        self.assertEqual(statuses, {b"HTTP/1.1 200", b"HTTP/1.1 503"})
        form = self.s3.generate_presigned_post(self.bucket, "a")
        self.assertEqual(self.post(form, bytes(31 * MIB))[0], 204)

    def test_p5_lists_that_nobody_reads_give_their_memory_up_to_others(self):
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda number: self.put(f"{number:+>1000}"), range(60)))
        self.use_front("--memory=16MiB")
        url, target = urllib.parse.urlsplit(self.front.endpoint), "?encoding-type=url"
        headers = header_lines(dict(self.sign("GET", target).headers) | {"Host": url.netloc})
        status = None
        while status != b"HTTP/1.1 503":
            stalled = self.enterContext(socket.socket())
            stalled.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            stalled.connect((url.hostname, url.port))
            stalled.sendall(f"GET /{self.bucket}{target} HTTP/1.1\r\n{headers}\r\n".encode())
            self.assertIn(status := stalled.recv(12), [b"HTTP/1.1 200", b"HTTP/1.1 503"])
        deadline = time.monotonic() + TIMEOUT_S
        while self.signed("GET", target)[0] != 200:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(1)

    def test_keys_that_nobody_uses_take_no_memory(self):
        with ThreadPoolExecutor(4) as pool:
            own = list(pool.map(lambda n: key_entry(f"own-{n}", "--grant=all:*"), range(200)))
        shared = [f'[[key]]\naccess_key = "key-{n}"\nsecret_key = "secret"\n' for n in range(200)]
        (self.folder / "keys.toml").write_text("".join(own + shared))
        self.use_front("--keys", self.folder / "keys.toml", "--memory=64MiB")
        for name in "own-0", "own-199", "key-0", "key-199":
            self.s3 = self.front.client((name, "secret"))
            self.put(name, noise(MIB))
            self.assert_holds(name, noise(MIB))

    def test_an_idle_key_knows_the_gateways_that_others_have_discovered(self):
        relay, entry = self.enterContext(Relay()), '[[key]]\naccess_key = "{}"\nsecret_key = "s"\n'
        config = relay.config()
        config.write_text(config.read_text().replace("discover = false", ""))
        (self.folder / "keys.toml").write_text(entry.format("one") + entry.format("two"))
        self.use_front("--config", config, "--keys", self.folder / "keys.toml")
        relay.flowing.clear()
        self.addCleanup(relay.flowing.set)
        for name in "one", "two":
            self.s3 = self.front.client((name, "s"))
            self.assertEqual(self.names(), [])

    def test_p5_stalled_uploads_stop_no_download_at_a_gateway_with_few_streams(self):
        folder = self.new_cluster("--set=gateway.max_streams=16")
        self.use_front("--config", folder / "client.toml", "--connections=1")
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("film", noise(2 * MIB))
        for number in range(40):
            headers = {"Content-Length": str(MIB), "Expect": "100-continue"}
            stalled = self.start_signed("PUT", f"/{number}", headers)
            self.assertEqual(stalled.recv(12), b"HTTP/1.1 100")
            stalled.sendall(bytes(100_000))
        self.assert_holds("film", noise(2 * MIB))

    def test_long_lists_take_turns_for_memory(self):
        shape = ["--gateway-s3", "--gateway-memory=304MiB", "--set=gateway.s3.memory=192MiB"]
        self.front = GatewayFront(self.new_cluster(*shape))
        self.s3 = self.front.client()
        self.s3.create_bucket(Bucket=self.bucket)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda number: self.put(f"{number:01000}"), range(1000)))
        pid = self.front.node["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            asked = [self.start_signed("GET", "?list-type=2") for _ in range(370)]
        finally:
            os.kill(pid, signal.SIGCONT)
        with ThreadPoolExecutor(len(asked)) as pool:
            counts = set(pool.map(lambda it: answer_on(it).read().count(b"<Key>"), asked))
        # Those that find no room for their answers are told to slow down.
        self.assertEqual(counts - {0}, {1000})
        peak_kib = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
        self.assertLess(int(peak_kib) * 1024, (256 + 64) * MIB)
