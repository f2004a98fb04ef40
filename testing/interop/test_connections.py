"""When the front ends a connection, and when it must not."""

import socket
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from .harness import TIMEOUT_S, Front, fetch
from .relay import Relay
from .test_prefix_urls import PrefixCase
from .test_service import eventually


def as_ffmpeg(url: str, body: bytes = b"x") -> bytes:
    headers = "User-Agent: Lavf/60.3.100\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked"
    head = f"PUT {urllib.parse.urlsplit(url).path} HTTP/1.1\r\n{headers}\r\n\r\n"
    return b"%s%x\r\n%s\r\n0\r\n\r\n" % (head.encode(), len(body), body)


class Connections(PrefixCase):
    def connect(self) -> socket.socket:
        url = urllib.parse.urlsplit(self.front.endpoint)
        return self.enterContext(socket.create_connection((url.hostname, url.port), TIMEOUT_S))

    def wait_for(self, name: str) -> bytes:
        status, body = fetch("GET", self.prefix_url("", "GET", "--wait=1m") + name)
        self.assertEqual(status, 200, name)
        return body

    def test_a_drain_saves_every_put_that_has_been_sent(self):
        s3 = self.s3
        self.use_front()
        url, encoder = self.prefix_url("", "PUT"), self.connect()
        # The front has begun to close connections by the time that it gets past the first.
        first = as_ffmpeg(f"{url}first")
        encoder.sendall(as_ffmpeg(f"{url}begun") + first[:-1])
        self.wait_for("begun")
        Front.running.remove(self.front)
        self.front.process.terminate()
        time.sleep(1.5)
        encoder.sendall(first[-1:] + b"".join(as_ffmpeg(f"{url}{it}") for it in range(3)))
        self.assertEqual(self.front.process.wait(TIMEOUT_S), 0)
        self.assertEqual(s3.list_objects_v2(Bucket=self.bucket)["KeyCount"], 5)

    def test_an_idle_connection_is_closed_unless_its_client_would_never_know(self):
        url, encoder = self.prefix_url("", "PUT"), self.connect()
        encoder.sendall(as_ffmpeg(url + "early"))
        self.wait_for("early")
        time.sleep(1)
        with self.start(url + "other", "PUT", "Content-Length: 0\r\n").makefile("rb") as other:
            self.assertEqual(other.read()[:12], b"HTTP/1.1 200")
        encoder.sendall(as_ffmpeg(url + "late"))
        self.wait_for("late")

    def test_ffmpeg_is_not_told_that_its_put_was_overtaken(self):
        url, encoder = self.prefix_url("", "PUT"), self.connect()
        earlier = as_ffmpeg(url + "index", b"earlier")
        encoder.sendall(as_ffmpeg(url + "begun") + earlier[:-1])
        self.wait_for("begun")
        time.sleep(3)
        self.assertEqual(fetch("PUT", url + "index", b"later")[0], 200)
        encoder.sendall(earlier[-1:] + as_ffmpeg(url + "next"))
        encoder.shutdown(socket.SHUT_WR)
        self.assertEqual(encoder.recv(100), b"")
        self.assertEqual((self.read("index"), self.read("next")), (b"later", b"x"))

    def test_a_put_is_not_ordered_by_a_connection_that_was_opened_ahead(self):
        url, later = self.prefix_url("", "PUT") + "index", self.connect()
        time.sleep(5)
        earlier, path = self.connect(), urllib.parse.urlsplit(url).path
        for it in earlier, later:
            it.sendall(
                f"PUT {path} HTTP/1.1\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\n".encode()
            )
            self.assertEqual(it.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
        for it, body in (earlier, b"old"), (later, b"new"):
            it.sendall(body)
            self.assertEqual(it.recv(12), b"HTTP/1.1 200")
        self.assert_holds("index", b"new")

    def test_a_put_in_doubt_cannot_replace_the_next(self):
        direct, relay = self.s3, self.enterContext(Relay())
        self.use_front("--config", relay.config('timeout = "5s"'))
        url, body = self.prefix_url("", "PUT") + "index", bytes(8000)
        eventually(lambda: fetch("PUT", url, b"first")[0] == 200, "the first is saved")
        relay.cut_after, old_links = len(body), relay.flowing
        old_links.clear()
        self.assertGreaterEqual(fetch("PUT", url, body)[0], 500)
        new_links = threading.Event()
        new_links.set()
        relay.flowing = new_links
        eventually(lambda: fetch("PUT", url, b"last")[0] == 200, "the last is saved")
        old_links.set()
        time.sleep(2)
        self.assertEqual(direct.head_object(**self.at("index"))["ContentLength"], len(b"last"))

    def watch_briefly(self, viewers: int, at_once: int) -> list[bytes]:
        """What each gets at a front with 64 places, before it leaves."""
        self.use_front("--max-clients=64")
        writing = self.prefix_url("", "PUT", "--live")
        url = self.prefix_url("", "GET", "--follow", "--wait=10m")
        self.start(writing + "live", "PUT", "Transfer-Encoding: chunked\r\n").sendall(
            b"2\r\nab\r\n"
        )

        def watch(_):
            with self.start(url + "live", "GET", "Range: bytes=1-1\r\n") as viewer:
                seen = b""
                while not seen.endswith(b"b\r\n") and b"SlowDown" not in seen:
                    seen += viewer.recv(4096) or self.fail(seen)
                return seen

        with ThreadPoolExecutor(at_once) as threads:
            return list(threads.map(watch, range(viewers)))

    def test_p5_viewers_that_have_left_do_not_use_up_the_share_of_their_url(self):
        self.assertNotIn(b"SlowDown", b"".join(self.watch_briefly(80, at_once=1)))

    def test_p5_nor_are_viewers_that_come_at_once_thrown_out_for_them(self):
        statuses = {it[:12] for it in self.watch_briefly(300, at_once=4)}
        self.assertLessEqual(statuses, {b"HTTP/1.1 206", b"HTTP/1.1 503"})

    def test_p5_viewers_that_have_left_give_up_their_places(self):
        self.use_front("--max-clients=4")
        url = self.prefix_url("", "GET,PUT", "--live", "--follow", "--wait=10m")
        self.start(url + "live", "PUT", "Transfer-Encoding: chunked\r\n").sendall(b"2\r\nab\r\n")
        for headers in ["", "Range: bytes=1-1\r\n"] * 3:
            with self.start(url + "live", "GET", headers) as viewer:
                seen = b""
                while not seen.endswith(b"b\r\n"):
                    seen += viewer.recv(4096) or self.fail(seen)
        for _ in range(3):
            with self.start(url + "absent", "GET"):
                time.sleep(0.3)
        self.assertEqual(self.names(), [])
