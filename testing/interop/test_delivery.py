"""URLs for a prefix that wait, and that tell caches what to keep."""

import select
import time

from .harness import exchange
from .test_prefix_urls import PrefixCase


class Waiting(PrefixCase):
    def waiting_get(self, url):
        connection = self.start(url, "GET", "Connection: close\r\n")
        self.assertEqual(select.select([connection], [], [], 0.3)[0], [])
        return self.enterContext(connection.makefile("rb"))

    def test_a_get_waits_for_its_name_and_no_longer_than_it_should(self):
        answer = self.waiting_get(self.prefix_url("a/", "GET", "--wait=2m") + "1.ts")
        self.put("a/1.ts", b"segment")
        self.assertRegex(answer.read(), rb"(?s)^HTTP/1.1 200.*\r\n\r\nsegment$")

        url, began = self.prefix_url("a/", "GET", "--wait=300ms"), time.monotonic()
        late = exchange("GET", url + "2.ts")
        self.assertGreaterEqual(time.monotonic() - began, 0.3)
        self.assertEqual((late.status, late.headers["Cache-Control"]), (404, "no-store"))

    def test_a_get_that_waits_reads_nothing_that_is_newer_than_its_revocation(self):
        url = self.prefix_url("a/", "GET", "--wait=2m")
        answer = self.waiting_get(url + "1.ts")
        self.tool("keelhaul", "presign", "--revoke", url)
        self.put("a/1.ts", b"segment")
        self.assertEqual(answer.read(12), b"HTTP/1.1 403")


class Caching(PrefixCase):
    def test_the_first_pattern_counts_and_a_404_has_its_own(self):
        rules = ["*.mpd=max-age=1", "720p/*=max-age=60", "*.m4s=public, max-age=31536000"]
        options = [f"--cache-control={it}" for it in rules]
        url = self.prefix_url("a/", "GET", *options, "--cache-control-404=*.mpd=max-age=2")
        for name in ["x.mpd", "720p/1.m4s", "1080p/1.m4s", "poster"]:
            etag = self.put(f"a/{name}", b"bytes", CacheControl="private")["ETag"]
        for name, headers, expected in [
            ("x.mpd", {}, (200, "max-age=1")),
            ("x.mpd", {"If-None-Match": etag}, (304, "max-age=1")),
            ("720p/1.m4s", {"Range": "bytes=1-"}, (206, "max-age=60")),
            ("720p/1.m4s", {"Range": "bytes=9-"}, (416, "no-store")),
            ("1080p/1.m4s", {}, (200, "public, max-age=31536000")),
            ("poster", {}, (200, "private")),
            ("y.mpd", {}, (404, "max-age=2")),
            ("1080p/2.m4s", {}, (404, "no-store")),
        ]:
            for method in ["GET", "HEAD"]:
                answer = exchange(method, url + name, headers=headers)
                self.assertEqual((answer.status, answer.headers["Cache-Control"]), expected, name)

    def test_what_would_have_no_effect_is_refused(self):
        for method, option, complaint in [
            ("PUT", "--wait=1s", "only a URL for GET"),
            ("GET", "--wait=11m", "10 minutes"),
            ("GET", "--cache-control=max-age=5", "not a value"),
            ("GET", "--cache-control=*=a\r\nb: c", "not a value"),
            ("GET", "--cache-control=*=" + "a" * 3000, "2 KiB"),
        ]:
            with self.assertRaisesRegex(AssertionError, complaint):
                self.prefix_url("a/", method, option)
        with self.assertRaisesRegex(AssertionError, "--prefix"):
            self.tool("keelhaul", "presign", f"kh://{self.bucket}/a", "--wait=1s")
