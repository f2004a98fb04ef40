"""Writes of AWS's SDK for C++ that get no redirect. A proxy's resend of one is its twin, and so is a
forked job's request of the same second."""

import base64
import os
import socketserver
import subprocess
import threading
import time
import urllib.parse
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from unittest import mock

from bench.compare.processes import free_port

from .harness import TIMEOUT_S, RawCase, exchange, fetch, noise
from .test_restarts import listens
from .test_sdk_retries import Link

ID = "53DB013B-0000-4000-972F-638100000000"
PROXY = """
defaults
    mode http
    timeout connect 1m
    timeout client 3m
    timeout server 3m
    retry-on all-retryable-errors
    option http-buffer-request
listen s3
    bind 127.0.0.1:{}
    server front 127.0.0.1:{}
"""


class Twins(RawCase):
    def setUp(self):
        super().setUp()
        self.now, self.agent = datetime.now(UTC), "aws-sdk-cpp/1.11.920"

    def request(self, method, body=b"", headers=(), attempt=1, second=0, payload=None, name="/a"):
        marks = {"amz-sdk-invocation-id": ID, "amz-sdk-request": f"attempt={attempt}"}
        date = (self.now + timedelta(seconds=second)).replace(tzinfo=None)
        with mock.patch("botocore.auth.get_current_datetime", lambda: date):
            signed = self.sign(method, name, marks | dict(headers), payload or "UNSIGNED-PAYLOAD")
        return method, signed.url, body, dict(signed.headers) | {"User-Agent": self.agent}

    def streamed(self, body, headers=(), **options):
        crc = base64.b64encode(zlib.crc32(body).to_bytes(4))
        chunks = b"%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (len(body), body, crc)
        headers = dict(headers) | {
            "x-amz-trailer": "x-amz-checksum-crc32",
            "Content-Encoding": "aws-chunked",
            "x-amz-decoded-content-length": str(len(body)),
        }
        payload = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
        return self.request("PUT", chunks, headers, payload=payload, **options)

    def assert_unknown(self, request):
        status, xml = fetch(*request)
        self.assertEqual(status, 500, xml)
        self.assertIn(b"The outcome is unknown", xml)

    def assert_done(self, request):
        status, xml = fetch(*request)
        self.assertIn(status, (200, 204), xml)

    def test_a_body_in_chunks_is_not_redirected_though_it_says_that_it_waits(self):
        self.assert_done(self.streamed(b"first", {"Expect": "100-continue"}))
        self.assert_holds("a", b"first")

    def test_a_redirect_has_no_length_that_could_be_taken_for_the_next_answers(self):
        answer = exchange(*self.request("DELETE"))
        self.assertEqual((answer.status, answer.headers["Content-Length"]), (307, None))

    def test_p3_a_a_twin_succeeds_only_while_the_object_is_as_it_asks(self):
        for body in b"short", noise(300_000):
            put = self.streamed(body)
            self.assert_done(put)
            self.assert_done(put)
            self.put("a", b"newer")
            self.assert_unknown(put)
            self.assert_unknown(self.streamed(body, attempt=2, second=1))
            self.assert_holds("a", b"newer")
            # That retry has had no effect, and so stops no later job.
            self.assert_done(self.streamed(body, second=2))
            self.assert_holds("a", body)

    def test_p3_a_a_proxy_that_sends_a_put_again_does_not_undo_a_newer_one(self):
        link = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Link))
        url = urllib.parse.urlsplit(self.front.endpoint)
        link.front, link.meanwhile = (url.hostname, url.port), [lambda: self.put("a", b"newer")]
        link.daemon_threads, link.block_on_close = True, False
        threading.Thread(target=link.serve_forever).start()
        self.addCleanup(link.shutdown)
        port, config = free_port(), self.folder / "haproxy.cfg"
        config.write_text(PROXY.format(port, link.server_address[1]))
        command, path = ["haproxy", "-db", "-q", "-f", config], os.environ["PATH"] + ":/usr/sbin"
        proxy = self.enterContext(subprocess.Popen(command, env={"PATH": path}))
        self.addCleanup(proxy.kill)
        deadline = time.monotonic() + TIMEOUT_S
        while not listens(port):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)
        method, target, body, headers = self.streamed(b"older")
        through = target.replace(url.netloc, f"127.0.0.1:{port}")
        self.assert_unknown((method, through, body, headers | {"Host": url.netloc}))
        self.assert_holds("a", b"newer")

    def test_p1_jobs_of_one_second_with_other_bytes_are_each_saved_once(self):
        for size in 5, 300_000:
            puts = [(self.streamed(noise(size, it)), noise(size, it)) for it in range(4)]
            for put, body in puts:
                self.assert_done(put)
                self.assert_holds("a", body)
            for put, _ in puts[:-1]:
                self.assert_unknown(put)
            self.assert_holds("a", puts[-1][1])

    def test_p1_jobs_that_put_one_name_at_once_all_succeed(self):
        for bodies in [b"job %d" % it for it in range(8)], [b"the same"] * 8:
            puts = [self.streamed(it) for it in bodies]
            with ThreadPoolExecutor(len(puts)) as threads:
                list(threads.map(self.assert_done, puts))

    def test_p3_a_only_one_of_two_twins_is_told_that_it_has_a_lock(self):
        put = self.streamed(b"lock", {"If-None-Match": "*"})
        self.assert_done(put)
        self.assert_unknown(put)
        self.s3.delete_object(**self.at("a"))
        self.assert_unknown(put)
        self.assertEqual(self.names(), [])

    def test_p3_a_a_retry_stops_its_late_first_attempt_and_no_job_of_some_minutes_later(self):
        self.assert_done(self.streamed(b"first", attempt=2))
        self.put("a", b"newer")
        for second in -800, -1, 0, 59:
            self.assert_unknown(self.streamed(b"first", second=second))
        self.assert_holds("a", b"newer")
        self.assert_done(self.streamed(b"first", second=121))
        self.assert_holds("a", b"first")

    def test_p3_a_a_retry_that_comes_with_its_first_attempt_succeeds(self):
        with ThreadPoolExecutor(2) as threads:
            for name in (f"/{it}" for it in range(40)):
                first, retry = (self.request("PUT", b"x", attempt=it, name=name) for it in (1, 2))
                _, answer = threads.map(lambda it: exchange(*it), [first, retry])
                self.assertEqual(answer.status, 307, answer.body)

    def test_p1_a_job_under_another_name_is_applied_or_told_that_it_may_not_be(self):
        self.agent = "edge-proxy"
        for second, (method, body) in enumerate([("PUT", b"running"), ("DELETE", b"")] * 2):
            write = self.request(method, body, second=second)
            self.put("a", b"done")
            self.assert_done(write)
            self.assertEqual([self.read(it) for it in self.names()], [body] if body else [])
            self.put("a", b"done")
            self.assert_unknown(write)
            self.assert_holds("a", b"done")

    def test_p3_a_the_unmarked_retry_of_the_crt_client_is_not_applied_again(self):
        self.agent += " CRTS3NativeClient/0.1.x"
        for second in 0, 1:
            self.assert_done(self.request("PUT", b"first", second=second))
        self.put("a", b"newer")
        self.assert_unknown(self.request("PUT", b"first", second=2))
        self.assert_holds("a", b"newer")

    def test_p3_a_a_twin_does_not_make_a_deleted_bucket_again_or_say_that_it_has(self):
        self.agent, self.bucket = "edge-proxy", self.bucket + "-made"
        for second in 0, 1:
            create = self.request("PUT", name="", second=second)
            self.assert_done(create)
            self.s3.delete_bucket(Bucket=self.bucket)
            self.assert_unknown(create)
            self.assertEqual(self.signed("HEAD", "")[0], 404)

    def test_p2_e_a_twin_is_not_applied_once_the_other_has_found_no_bucket(self):
        self.bucket += "-later"
        put = self.streamed(b"first")
        self.assert_error(fetch(*put), 404, "NoSuchBucket")
        self.s3.create_bucket(Bucket=self.bucket)
        self.assert_error(fetch(*put), 404, "NoSuchBucket")
        self.assertEqual(self.names(), [])
        self.assert_done(self.streamed(b"first", second=2))
