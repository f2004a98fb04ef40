"""Access that ends while it is being used."""

import select
import socket
import time
from contextlib import suppress

from .harness import MIB, TIMEOUT_S, Front, answer_on, exchange, fetch, key_entry
from .relay import Relay
from .test_passing_time import paused
from .test_prefix_urls import PrefixCase
from .test_service import eventually


class Withdrawals(PrefixCase):
    def test_a_download_ends_once_its_url_is_revoked(self):
        self.put("a", bytes(64 * MIB))
        for options in [], ["--follow"]:
            url = self.prefix_url("", "GET", *options)
            answer = self.enterContext(answer_on(self.start(url + "a", "GET")))
            self.tool("keelhaul", "presign", "--revoke", url)
            while answer.read(MIB):
                time.sleep(0.5)
            self.assertGreater(answer.length, 0)

    def test_a_stream_is_held_back_while_its_url_cannot_be_checked(self):
        self.put("a", bytes(96 * MIB))
        viewer = self.start(self.prefix_url("") + "a", "GET", "Connection: close\r\n")
        received = len(viewer.recv(12))
        with paused("catalog"):
            # A download that stalled would need the catalog to go on.
            for _ in range(250):
                if not select.select([viewer], [], [], 3)[0]:
                    break
                received += len(viewer.recv(65536))
                time.sleep(0.02)
            while select.select([viewer], [], [], 3)[0] and (piece := viewer.recv(MIB)):
                received += len(piece)
        self.assertLess(received, 64 * MIB)
        with viewer.makefile("rb") as rest:
            self.assertGreater(received + len(rest.read()), 96 * MIB)

    def test_a_live_upload_ends_with_its_url(self):
        url = self.prefix_url("", "PUT", "--live", "--expires=3s")
        live = self.start(url + "a", "PUT", "Transfer-Encoding: chunked\r\n")
        live.sendall(b"2\r\nab\r\n")
        live.settimeout(60)
        self.assertEqual(live.recv(12), b"HTTP/1.1 403")

    def test_a_delayed_public_read_gets_nothing_that_was_never_public(self):
        owner, relay = self.s3, self.enterContext(Relay())
        self.put("a", b"public")
        self.open_bucket(owner)
        self.use_front("--config", relay.config())
        url = f"{self.front.endpoint}/{self.bucket}/a"
        self.assertEqual(fetch("GET", url), (200, b"public"))
        relay.flowing.clear()
        asked = [("GET", ""), ("HEAD", ""), ("GET", "Range: bytes=99-\r\n")]
        strangers = [self.start(url, *it) for it in asked]
        owner.delete_bucket_policy(Bucket=self.bucket)
        owner.put_object(**self.at("a"), Body=b"private")
        relay.flowing.set()
        self.assertEqual({it.recv(12) for it in strangers}, {b"HTTP/1.1 403"})

    def test_an_abandoned_change_does_not_publish_a_bucket_that_was_closed_since(self):
        owner, relay = self.s3, self.enterContext(Relay())
        self.use_front("--config", relay.config())
        relay.flowing.clear()
        policy = self.open_policy().encode()
        abandoned = self.start_signed("PUT", "?policy", {"Content-Length": str(len(policy))})
        abandoned.sendall(policy)
        self.open_bucket(owner)
        abandoned.shutdown(socket.SHUT_WR)
        owner.delete_bucket_policy(Bucket=self.bucket)
        select.select([abandoned], [], [], 10)
        relay.flowing.set()
        abandoned.recv(12)
        self.assertFalse(self.is_open())

    def test_a_multi_delete_by_a_key_whose_token_has_ended_is_refused_whole(self):
        ended = key_entry("ended", "--grant=all:*", "--lifetime=0s")
        (self.folder / "keys.toml").write_text(ended + key_entry("good", "--grant=all:*"))
        self.use_front("--keys", self.folder / "keys.toml")
        with self.refused(403, "AccessDenied"):
            self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": "a"}]})

    def test_a_key_can_be_removed_while_its_front_drains(self):
        keys, entry = self.folder / "keys.toml", '[[key]]\naccess_key = "{}"\nsecret_key = "s"\n'
        keys.write_text(entry.format("leaked"))
        self.use_front("--keys", keys, "--drain-delay=5m")
        Front.running.remove(self.front)
        url = self.s3.generate_presigned_url("get_object", self.at("a"))
        self.front.process.terminate()
        eventually(lambda: exchange("GET", url).headers["Connection"] == "close", "it drains")
        self.assertEqual(fetch("GET", url)[0], 404)
        keys.write_text(entry.format("other"))
        eventually(lambda: fetch("GET", url)[0] == 403, "the key is refused")

    def test_a_put_that_ends_after_its_url_has_expired_saves_nothing(self):
        held = self.start(
            self.prefix_url("", "PUT", "--expires=3s") + "a", "PUT", "Content-Length: 1\r\n"
        )
        time.sleep(4.5)
        held.sendall(b"x")
        self.assertEqual((held.recv(12), self.names()), (b"HTTP/1.1 403", []))

    def test_only_a_signed_request_is_told_of_a_delete_marker(self):
        self.s3.put_bucket_versioning(
            Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"}
        )
        self.s3.delete_object(**self.at("a"))
        answer = exchange("GET", self.prefix_url("") + "a")
        self.assertEqual((answer.status, answer.headers["x-amz-delete-marker"]), (404, None))

    def test_a_capability_is_never_taken_for_a_name(self):
        self.open_bucket()
        self.put("_/a/b", b"x")
        url, host = self.prefix_url(""), {"Host": f"{self.bucket}.localhost"}
        status, xml = fetch("GET", url + "a", None, host)
        self.assertEqual((status, url.split("/")[4].encode() in xml), (403, False))
        self.assertEqual(fetch("GET", f"{self.front.endpoint}/_/a/b", None, host), (200, b"x"))

    def test_a_private_put_is_not_saved_as_public_once_its_receipt_has_expired(self):
        folder = self.new_cluster("--set=keeper.retention=10s", "--set=keeper.retry_window=10s")
        self.use_front("--config", folder / "client.toml")
        self.s3.create_bucket(Bucket=self.bucket)
        call = {"amz-sdk-invocation-id": "call"}
        private = call | {"x-amz-acl": "private", "Content-Length": "6"}
        self.assertEqual(self.signed("PUT", "/a", b"secret", private)[0], 200)
        self.s3.delete_object(**self.at("a"))
        self.assertEqual(self.signed("DELETE", "/later", b"", call)[0], 204)
        self.put("later")
        self.open_bucket()
        repeat = self.start_signed("PUT", "/a", private)
        # The later call is applied again once its receipt has gone too.
        deadline = time.monotonic() + TIMEOUT_S
        while self.names():
            self.assertLess(time.monotonic(), deadline)
            self.signed("DELETE", "/later", b"", call)
            time.sleep(1)
        with suppress(OSError):
            repeat.sendall(b"secret")
            repeat.recv(12)
        self.assertEqual(self.names(), [])
