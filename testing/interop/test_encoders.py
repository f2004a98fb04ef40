"""What keeps an encoder's input and output whole."""

import http.client
import json
import socket
import ssl
import time
import urllib.parse

from bench.compare.processes import free_port

from .harness import MIB, TIMEOUT_S, Front, RawCase, answer_on, cluster, exchange, fetch, noise
from .test_service import eventually


class Encoders(RawCase):
    def presign(self, name: str, *options) -> str:
        return self.tool("keelhaul", "presign", f"kh://{self.bucket}/{name}", *options).strip()

    def test_p2_an_empty_chunked_put_replaces_no_bytes(self):
        self.put("film", b"frames")
        prefix = self.presign("", "--prefix", "--method=PUT")
        live = self.presign("", "--prefix", "--method=PUT", "--live")
        for url in self.url("film", "PUT"), prefix + "film", live + "film":
            for headers in {}, {"If-Match": "*"}, {"Idempotency-Key": "job"}:
                self.assert_error(fetch("PUT", url, iter([]), headers), 411, "MissingContentLength")
        self.assertEqual(fetch("PUT", prefix + "film", iter([]), {"If-None-Match": "*"})[0], 412)
        self.assert_holds("film", b"frames")
        self.assertEqual(fetch("PUT", prefix + "film", b"")[0], 200)
        self.assert_holds("film", b"")

    def test_an_empty_chunked_put_makes_an_object_or_replaces_an_empty_one(self):
        self.front = self.front_with_grants("write:*")
        self.tool("keelhaul", "cp", "-", f"kh://{self.bucket}/native", input="")
        for name in "new", "new", "native":
            mark = {"x-amz-meta-turn": name, "Transfer-Encoding": "chunked"}
            put = self.start_signed("PUT", f"/{name}", mark)
            put.sendall(b"0\r\n\r\n")
            self.assertEqual(put.recv(12, socket.MSG_WAITALL), b"HTTP/1.1 200")
            self.assertEqual(self.s3.head_object(**self.at(name))["Metadata"], {"turn": name})

    def test_p4_a_url_is_pinned_unless_it_asks_not_to_be_or_has_nothing_to_pin(self):
        early = self.presign("master")
        with self.assertRaises(AssertionError):
            self.presign("master", "--pin")
        self.put("master", b"old")
        urls = [self.presign("master"), self.presign("master", "--latest"), early]
        self.put("master", b"new")
        seeks = [fetch("GET", it, None, {"Range": "bytes=1-"})[1] for it in urls]
        self.assertEqual(seeks, [b"ld", b"ew", b"ew"])

    def test_p4_a_pinned_url_gives_its_version_or_an_error(self):
        self.put("master", b"old")
        said = self.tool("keelhaul", "stat", f"kh://{self.bucket}/master", "--json")
        version = json.loads(said)["version"]
        urls = [self.presign("master", "--pin"), self.presign("master", "--version", version)]
        self.s3.delete_object_tagging(**self.at("master"))
        self.assertEqual([fetch("GET", it) for it in urls], [(200, b"old")] * 2)
        self.put("master", b"new")
        for url in urls:
            self.assertEqual(fetch("GET", url, None, {"Range": "bytes=1-"}), (206, b"ld"))
            other = {"Range": "bytes=1-", "If-Range": '"other"'}
            self.assertEqual(fetch("GET", url, None, other), (200, b"old"))
        never = self.presign("master", "--version", version + 1000)
        for answer in fetch("GET", never), self.signed("GET", f"/master?versionId={version}"):
            self.assert_error(answer, 404, "NoSuchVersion")
        self.tool("keelhaul", "bucket", "set", f"kh://{self.bucket}", "--keep-old=1d")
        url = self.presign("master", "--pin")
        self.put("master", b"newest")
        self.assertEqual(fetch("GET", url), (200, b"new"))
        for options in ["--pin", "--method=PUT"], ["--pin", "--prefix"], ["--version=0"]:
            with self.assertRaises(AssertionError):
                self.presign("master", *options)

    def begin_download(self, url: str):
        answer = answer_on(self.start(url, "GET"))
        self.addCleanup(answer.close)
        return answer

    def test_a_download_outlasts_its_url_unless_that_is_revoked(self):
        film = noise(24 * MIB)
        self.put("film", film)
        while True:
            urls = [
                self.presign("", "--prefix", "--expires=3s", *it) for it in ([], ["--follow"], [])
            ]
            *kept, revoked = downloads = [self.begin_download(it + "film") for it in urls]
            # On a busy machine, a URL may expire before its download has begun.
            if all(it.status == 200 for it in downloads):
                break
        eventually(lambda: fetch("HEAD", urls[-1] + "film")[0] == 403, "they have expired")
        self.tool("keelhaul", "presign", "--revoke", urls[-1])
        # It is read slowly, until the front has looked at all the URLs again.
        with self.assertRaises(http.client.IncompleteRead):
            for _ in range(40):
                revoked.read(4096)
                time.sleep(0.125)
            revoked.read()
        self.assertTrue(all(it.read() == film for it in kept))

    def test_a_front_that_is_stopped_frees_its_ports_and_lets_a_download_end(self):
        film, metrics = noise(24 * MIB), f"--metrics=127.0.0.1:{free_port()}"
        self.put("film", film)
        self.use_front(metrics)
        download = self.begin_download(self.url("film"))
        upload = self.start_signed("PUT", "/a", {"Content-Length": "1", "Expect": "100-continue"})
        self.assertEqual(upload.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
        Front.running.remove(self.front)
        self.front.process.terminate()
        # That is cut when the time for all else is up.
        with self.assertRaises(ConnectionResetError):
            upload.recv(1)
        successor = Front(metrics, listen=self.front.endpoint.removeprefix("http://"))
        self.addCleanup(successor.stop)
        self.assertTrue(download.read() == film)
        self.assertEqual(self.front.process.wait(TIMEOUT_S), 0)

    def test_a_label_that_says_nothing_gives_way_to_the_extension(self):
        url, unknown = self.presign("", "--prefix", "--method=GET,PUT"), "application/octet-stream"
        for name, label, served in [
            ("a.m3u8", unknown, "application/vnd.apple.mpegurl"),
            ("a.ts", "binary/octet-stream", "video/mp2t"),
            ("a.ts", "text/plain", "text/plain"),
            ("a", unknown, unknown),
        ]:
            fetch("PUT", url + name, b"x", {"Content-Type": label})
            self.assertEqual(exchange("HEAD", url + name).headers["Content-Type"], served)

    def test_https_has_tls_1_2_too_and_prefers_the_fastest_cipher_whose_key_lasts(self):
        node = next(cluster().rglob("gateway-0/node.pem")).parent
        self.use_front("--tls-certificate", node / "node.pem", "--tls-key", node / "node.key")
        address = urllib.parse.urlsplit(self.front.endpoint)
        best = {ssl.TLSVersion.TLSv1_2: "CHACHA20", ssl.TLSVersion.TLSv1_3: "AES_128"}
        for version, cipher in best.items():
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.maximum_version = version
            plain = socket.create_connection((address.hostname, address.port), TIMEOUT_S)
            with context.wrap_socket(plain) as secure:
                secure.sendall(b"GET / HTTP/1.1\r\n\r\n")
                self.assertEqual(secure.recv(12), b"HTTP/1.1 403")
                self.assertIn(cipher, secure.cipher()[0])
