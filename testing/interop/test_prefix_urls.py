"""URLs for a prefix: what they are for, and attacks on them."""

import base64
import socket
import ssl
import subprocess
import time
import tomllib
import urllib.parse

from .harness import (
    TIMEOUT_S,
    Front,
    RawCase,
    cluster,
    exchange,
    fetch,
    key_entry,
    needs_ffmpeg,
    noise,
    run,
)


class PrefixCase(RawCase):
    def prefix_url(self, prefix: str, methods: str = "GET", *options: str) -> str:
        url = f"kh://{self.bucket}/{prefix}"
        return self.tool(
            "keelhaul", "presign", url, "--prefix", "--method", methods, *options
        ).strip()


class Use(PrefixCase):
    def test_relative_names_inherit_the_capability(self):
        writing, reading = self.prefix_url("a b/é", "PUT,DELETE"), self.prefix_url("a b/")
        self.assertTrue(writing.endswith("/") and "?" not in writing)
        body = noise(300_000)
        self.assertEqual(fetch("PUT", writing + "720p/0+1.ts", iter([body[:9], body[9:]]))[0], 200)
        self.assert_holds("a b/é/720p/0+1.ts", body)
        segment = urllib.parse.urljoin(reading + "%C3%A9/720p/index.m3u8", "0+1.ts?t=1")
        self.assertEqual(fetch("GET", segment, headers={"Range": "bytes=1-4"}), (206, body[1:5]))
        self.assertEqual(exchange("HEAD", segment).headers["Content-Type"], "video/mp2t")
        self.assertEqual(fetch("DELETE", writing + "720p/0+1.ts")[0], 204)
        self.assert_error(fetch("GET", segment), 404, "NoSuchKey")

    def test_p4_a_bucket_is_not_missing_once_a_put_in_it_has_succeeded(self):
        for _ in range(5):
            self.bucket += "x"
            url = self.prefix_url("") + "a"
            self.assert_error(fetch("GET", url), 404, "NoSuchBucket")
            self.s3.create_bucket(Bucket=self.bucket)
            self.put("a", b"x")
            self.assertEqual(fetch("GET", url), (200, b"x"))

    def test_p2_e_a_missing_bucket_is_the_result_of_a_key(self):
        self.bucket += "-later"
        url = self.prefix_url("", "PUT,DELETE") + "a"

        def assert_refused():
            for method in "PUT", "DELETE":
                answer = fetch(method, url, b"", {"Idempotency-Key": method})
                self.assert_error(answer, 404, "NoSuchBucket")

        assert_refused()
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("a", b"newer")
        assert_refused()
        self.assert_holds("a", b"newer")

    def test_cp_and_sync_take_content_types_from_names(self):
        types = {
            "a.m3u8": "application/vnd.apple.mpegurl",
            "b.MP4": "video/mp4",
            "c.html": "text/html",
        }
        for name in types:
            (self.folder / name).write_text("x")
        self.tool("keelhaul", "sync", self.folder, f"kh://{self.bucket}/")
        self.tool("keelhaul", "cp", "b.MP4", f"kh://{self.bucket}/bare")
        self.tool("keelhaul", "cp", "b.MP4", f"kh://{self.bucket}/d.ts", "--content-type=a/b")
        for name, expected in (types | {"bare": "video/mp4", "d.ts": "a/b"}).items():
            self.assertEqual(self.s3.head_object(**self.at(name))["ContentType"], expected)

    def test_an_earlier_put_of_a_name_neither_holds_up_a_later_one_nor_replaces_it(self):
        target = self.prefix_url("", "PUT") + "index.m3u8"
        url = urllib.parse.urlsplit(target)
        earlier = self.enterContext(socket.create_connection((url.hostname, url.port), TIMEOUT_S))
        head = f"PUT {url.path} HTTP/1.1\r\nContent-Length: 7\r\nExpect: 100-continue\r\n\r\n"
        earlier.sendall(head.encode())
        self.assertEqual(earlier.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
        self.assertEqual(fetch("PUT", target, b"later")[0], 200)
        earlier.sendall(b"earlier")
        self.assertEqual(earlier.recv(12), b"HTTP/1.1 409")
        self.assert_holds("index.m3u8", b"later")

    @needs_ffmpeg
    def test_ffmpeg_writes_hls_and_reads_it_back(self):
        source = ["-f", "lavfi", "-i", "testsrc=duration=30:size=160x120:rate=10"]
        self.tool("ffmpeg", "-v", "error", *source, "-c:v", "mpeg2video", "-g", "10", "master.ts")
        for folder, options in {"plain": [], "persistent": ["-http_persistent", "1"]}.items():
            hls = ["-f", "hls", "-hls_time", "1", "-hls_list_size", "0", "-method", "PUT", *options]
            target = self.prefix_url(folder, "PUT") + "index.m3u8"
            self.tool("ffmpeg", "-v", "error", "-i", "master.ts", "-c", "copy", *hls, target)
            # ffmpeg does not wait for its answers.
            playlist, deadline = self.prefix_url(folder) + "index.m3u8", time.monotonic() + 30
            while len(self.names(folder)) < 31 or b"ENDLIST" not in fetch("GET", playlist)[1]:
                self.assertLess(time.monotonic(), deadline, f"{folder}: {self.names(folder)}")
            count = ["-count_frames", "-show_entries", "stream=nb_read_frames", "-of", "csv=p=0"]
            self.assertIn("300", run("ffprobe", "-v", "error", *count, playlist))

    @needs_ffmpeg
    def test_ffmpeg_fails_if_it_goes_on_writing_after_a_refusal_or_has_waited_for_that(self):
        def succeeds(url, options):
            film = "-f lavfi -i testsrc=size=160x120:rate=10:duration=8 -tune zerolatency -g 5"
            command = f"ffmpeg -nostdin -v quiet {options.format(film)} -method PUT {url}index.m3u8"
            return subprocess.call(command.split(), timeout=TIMEOUT_S) == 0

        self.assertFalse(succeeds(self.prefix_url(""), "-re {} -hls_time 0.5 -http_persistent 1"))
        # With any user in its URL, it sends `Expect: 100-continue`.
        for method in "GET", "PUT":
            url = self.prefix_url("", method).replace("://", "://ffmpeg@")
            self.assertEqual(succeeds(url, "{} -hls_time 2"), method == "PUT")
        deadline = time.monotonic() + TIMEOUT_S
        while len(self.names()) < 5:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)

    def use_front_with_tls(self):
        node = next(cluster().rglob("gateway-0/node.pem")).parent
        self.front = Front("--tls-certificate", node / "node.pem", "--tls-key", node / "node.key")
        self.addCleanup(self.front.stop)

    @needs_ffmpeg
    def test_ffmpeg_loses_no_segment_over_https(self):
        self.use_front_with_tls()
        source = ["-f", "lavfi", "-i", "testsrc2=duration=5:size=640x480:rate=10"]
        self.tool(
            "ffmpeg",
            "-v",
            "error",
            *source,
            "-c:v",
            "mpeg2video",
            "-q:v",
            "1",
            "-g",
            "1",
            "master.ts",
        )
        hls = ["-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_list_size", "0", "-method", "PUT"]
        url, streams = self.prefix_url("", "PUT"), 20
        for stream in range(streams):
            self.tool("ffmpeg", "-v", "error", "-i", "master.ts", *hls, f"{url}{stream}/index.m3u8")
        deadline = time.monotonic() + 60
        while (saved := len(self.names())) < streams * 6:
            self.assertLess(time.monotonic(), deadline, f"{saved} files of {streams * 6}")
            time.sleep(0.1)

    def test_nothing_follows_a_handshake_that_could_reset_a_client_that_has_closed(self):
        self.use_front_with_tls()
        context, url = ssl.create_default_context(), urllib.parse.urlsplit(self.front.endpoint)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with context.wrap_socket(socket.create_connection((url.hostname, url.port))) as client:
            client.sendall(b"GET / HTTP/1.1\r\n\r\n")
            self.assertEqual(client.recv(12), b"HTTP/1.1 403")
            self.assertFalse(client.session.has_ticket)


class Attacks(PrefixCase):
    def setUp(self):
        super().setUp()
        for name in ["secret", "out-of-reach", "out/own"]:
            self.put(name, b"classified" if name != "out/own" else b"own")
        self.all = self.prefix_url("out/", "GET,PUT,DELETE")
        self.root = self.all.removesuffix("out/")
        self.assertEqual(fetch("GET", self.all + "own"), (200, b"own"))

    def tearDown(self):
        self.assertEqual(self.names(), ["out-of-reach", "out/own", "secret"])
        self.assert_holds("secret", b"classified")
        self.assert_holds("out/own", b"own")

    def assert_denied(self, method, url, headers=None, statuses=(403,)):
        status, body = fetch(method, url, b"x" if method in ("PUT", "POST") else None, headers)
        self.assertIn(status, statuses, f"{method} {url}: {body}")

    def test_no_path_leaves_the_prefix(self):
        climbs = ["../", "%2e%2e/", "%2E%2E%2F", "..%2f", "a/../../", "./../", "..\\", "..%5c"]
        urls = [f"{self.all}{climb}secret" for climb in climbs]
        urls += [
            self.root + name for name in ["secret", "out-of-reach", "out", "OUT/own", "/out/own"]
        ]
        urls += [self.root + "out%252Fown", self.all + "%c0%ae%c0%ae/secret", self.all + ".."]
        urls += [self.all.replace(self.bucket, "another") + "own", self.root]
        for url in urls:
            for method in ["GET", "HEAD", "PUT", "DELETE"]:
                self.assert_denied(method, url)

    def test_a_name_is_decoded_only_once(self):
        self.assert_error(fetch("GET", self.all + "%252e%252e/secret"), 404, "NoSuchKey")
        self.assert_error(fetch("GET", self.all + "own%3Facl"), 404, "NoSuchKey")

    def test_the_host_cannot_name_another_bucket(self):
        self.assert_denied("GET", self.all + "own", {"Host": f"{self.bucket}.localhost"})

    def test_no_bit_of_the_capability_can_be_changed(self):
        text = self.all.split("/")[4]
        capability = base64.urlsafe_b64decode(text + "==")
        forgeries = [capability[:length] for length in range(len(capability))]
        for bit in range(8 * len(capability)):
            forgeries.append((int.from_bytes(capability) ^ 1 << bit).to_bytes(len(capability)))
        for forged in forgeries:
            forged = base64.urlsafe_b64encode(forged).decode().rstrip("=")
            self.assert_denied("GET", self.all.replace(text, forged) + "own")

    def test_a_url_allows_only_its_methods(self):
        for granted, others in {
            "GET": "PUT DELETE POST",
            "PUT": "GET HEAD DELETE POST",
        }.items():
            url = self.prefix_url("out/", granted) + "own"
            for method in others.split():
                self.assert_denied(method, url, {"X-HTTP-Method-Override": granted})

    def test_it_cannot_copy_list_or_reach_a_sub_resource(self):
        source = f"/{self.bucket}/secret"
        self.assert_denied("PUT", self.all + "loot", {"x-amz-copy-source": source})
        self.assert_denied("PUT", f"{self.all}loot?x-amz-copy-source={source}", statuses=[501])
        self.assert_denied("PUT", self.all + "own", {"x-amz-acl": "public-read"}, [400])
        self.assert_denied("GET", self.all + "own?response-content-type=text/html", statuses=[400])
        whole = self.prefix_url("", "GET,PUT,DELETE")
        for method, target in [
            *(("GET", it) for it in ["", "?list-type=2", "?versions", "?uploads", "?policy"]),
            *(("GET", "out/own?" + it) for it in ["acl", "tagging", "uploadId=1"]),
            *(("PUT", it) for it in ["", "?policy", "?cors", "?acl", "?lifecycle", "out/own?acl"]),
            *(("DELETE", it) for it in ["", "?policy", "out/own?tagging"]),
            ("PUT", "out/own?partNumber=1&uploadId=1"),
            ("POST", "?delete"),
            ("POST", "out/own?uploads"),
        ]:
            self.assert_denied(method, whole + target)

    def test_it_expires(self):
        url = self.prefix_url("out/", "GET", "--expires=1s") + "own"
        time.sleep(2)
        status, body = fetch("GET", url)
        self.assertEqual(status, 403)
        self.assertIn(b"expired", body)

    def test_once_revoked_it_fails_at_every_front_and_no_other_url_does(self):
        other, spared = Front(), self.prefix_url("out/")
        self.addCleanup(other.stop)
        urls = [self.all + "own", self.all.replace(self.front.endpoint, other.endpoint) + "own"]
        self.assertEqual([fetch("GET", url)[0] for url in urls], [200, 200])
        self.tool("keelhaul", "presign", "--revoke", self.all)
        for url in urls:
            self.assert_denied("GET", url)
            self.assert_denied("PUT", url)
        self.assertEqual(fetch("GET", spared + "own")[0], 200)

    def test_it_is_revoked_in_the_bucket_of_its_own_tenant_or_not_at_all(self):
        (self.folder / "keys.toml").write_text(
            key_entry("guest", "--tenant=revoker", "--grant=all:*")
        )
        self.front = Front("--keys", self.folder / "keys.toml")
        self.addCleanup(self.front.stop)
        self.front.client().create_bucket(Bucket=self.bucket)
        url = self.prefix_url("", "PUT", "--keys=keys.toml")
        self.assertEqual(fetch("PUT", url + "a", b"x")[0], 200)
        self.tool("keelhaul", "presign", "--revoke", url, "--keys=keys.toml")
        self.assert_denied("PUT", url + "a")
        with self.assertRaisesRegex(AssertionError, "not among the keys"):
            self.tool("keelhaul", "presign", "--revoke", url)

    def test_it_works_only_in_the_tenant_in_which_it_would_be_revoked(self):
        (self.folder / "keys.toml").write_text(
            '[[key]]\naccess_key = "bare"\nsecret_key = "secret"\n'
        )
        token = run("keelhaul", "token", cluster(), "--tenant=host", "--grant=all:*").strip()
        config = tomllib.loads((cluster() / "client.toml").read_text())
        other = f'gateways = {config["gateways"]}\nca = "{cluster()}/ca.pem"\ntoken = "{token}"\n'
        (self.folder / "other.toml").write_text(other)
        self.front = Front(
            "--keys", self.folder / "keys.toml", "--config", self.folder / "other.toml"
        )
        self.addCleanup(self.front.stop)
        self.front.client().create_bucket(Bucket=self.bucket)
        url = self.prefix_url("", "PUT", "--keys=keys.toml", "--config=other.toml")
        self.assertEqual(fetch("PUT", url + "a", b"x")[0], 200)
        with self.assertRaisesRegex(AssertionError, "another tenant's"):
            self.tool("keelhaul", "presign", "--revoke", url, "--keys=keys.toml")
        self.assert_denied("PUT", self.prefix_url("", "PUT", "--keys=keys.toml") + "a")

    def test_a_put_that_was_held_open_saves_nothing_once_it_is_revoked(self):
        url = urllib.parse.urlsplit(self.all + "own")
        held = self.enterContext(socket.create_connection((url.hostname, url.port), TIMEOUT_S))
        head = f"PUT {url.path} HTTP/1.1\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n"
        held.sendall(head.encode())
        self.assertEqual(held.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
        self.tool("keelhaul", "presign", "--revoke", self.all)
        held.sendall(b"late")
        self.assertEqual(held.recv(12), b"HTTP/1.1 403")

    def test_it_stays_revoked_in_a_later_bucket_of_that_name(self):
        self.tool("keelhaul", "presign", "--revoke", self.all)
        self.tool("aws", "s3", "rb", "--force", f"s3://{self.bucket}")
        self.s3.create_bucket(Bucket=self.bucket)
        for name in ["secret", "out-of-reach", "out/own"]:
            self.put(name, b"classified" if name != "out/own" else b"own")
        # It returns only when every front has read the settings again.
        self.s3.delete_bucket_cors(Bucket=self.bucket)
        self.assert_denied("GET", self.all + "own")
