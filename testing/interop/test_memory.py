"""What strangers, and clients that stall, can make a front hold or keep from the others."""

import base64
import hashlib
import hmac
import resource
import selectors
import socket
import time
import unittest
import zlib
from datetime import UTC, datetime

from .harness import MIB, RawCase, fetch, key_entry, noise

AS_FORM = "Content-Type: multipart/form-data; boundary=edge\r\n"
FIELD = '--edge\r\nContent-Disposition: form-data; name="{}"\r\n\r\n'


def lines(headers) -> str:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items())


class Strangers(RawCase):
    def setUp(self):
        super().setUp()
        self.use_front("--memory=32MiB")
        self.root = f"{self.front.endpoint}/{self.bucket}"

    def forged(self, listed: str, region: str = "us-east-1", service: str = "s3") -> dict:
        now = datetime.now(UTC).strftime("%Y%m%dT%H%M%SZ")
        scope = f"{self.front.keys[0]}/{now[:8]}/{region}/{service}/aws4_request"
        fields = f"Credential={scope}, SignedHeaders={listed}, Signature={'0' * 64}"
        return {"Authorization": f"AWS4-HMAC-SHA256 {fields}", "x-amz-date": now}

    def test_s_8_a_form_that_comes_a_byte_at_a_time_costs_no_more_than_its_bytes(self):
        before = self.front.memory("VmHWM")
        stranger = self.start(self.root, "POST", f"{AS_FORM}Content-Length: {MIB}\r\n")
        stranger.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stranger.sendall(FIELD.format("file").encode())
        with selectors.DefaultSelector() as answers:
            answers.register(stranger, selectors.EVENT_READ)
            for _ in range(15_000):
                if answers.select(0):
                    break
                stranger.sendall(b"x")
                time.sleep(0.0002)
        self.assertLess(self.front.memory("VmHWM") - before, 16 * MIB)
        # Nor may it stay for ever.
        self.assertEqual(stranger.recv(12), b"HTTP/1.1 400")

    def test_s_8_a_query_may_not_have_thousands_of_parameters(self):
        self.assert_error(fetch("GET", f"{self.root}/a?{'a=1&' * 3000}"), 400, "InvalidArgument")

    def test_s_8_a_header_that_is_signed_many_times_is_not_copied_as_often(self):
        more = {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", "a": "x" * 30_000}
        listed, before = "a;" * 5000 + "host", self.front.memory("VmHWM")
        url = self.url("a").replace("SignedHeaders=host", f"SignedHeaders={listed}")
        answers = [fetch("GET", url, None, more)]
        for region in ["us-east-1", "US"]:
            answers.append(fetch("GET", f"{self.root}/a", None, self.forged(listed, region) | more))
        self.assertLess(self.front.memory("VmHWM") - before, 64 * MIB)
        for answer in answers:
            self.assert_error(answer, 400, "AuthorizationHeaderMalformed")

    def test_p6_b_no_body_is_read_to_check_a_signature_for_another_service(self):
        headers = self.forged("host;x-amz-date", service="sts")
        headers |= {"Content-Length": 4 * MIB, "Expect": "100-continue"}
        stranger = self.start(f"{self.root}?delete", "POST", lines(headers))
        self.assertEqual(stranger.recv(12), b"HTTP/1.1 400")


class Clients(RawCase):
    def chunked(self, name: str, body: bytes, payload: str) -> dict:
        headers = {"x-amz-decoded-content-length": str(len(body))}
        headers["x-amz-trailer"] = "x-amz-checksum-crc32"
        return dict(self.sign("PUT", f"/{name}", headers, payload).headers)

    def trailer(self, body: bytes) -> bytes:
        return b"x-amz-checksum-crc32:" + base64.b64encode(zlib.crc32(body).to_bytes(4, "big"))

    def test_p5_g_chunks_that_are_half_sent_do_not_wait_for_each_other(self):
        self.use_front("--memory=32MiB")
        body, puts = noise(16 * MIB), []
        framed = b"%x\r\n%s\r\n0\r\n%s\r\n\r\n" % (len(body), body, self.trailer(body))
        for number in range(5):
            headers = self.chunked(str(number), body, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
            url = f"{self.front.endpoint}/{self.bucket}/{number}"
            puts.append(self.start(url, "PUT", lines(headers | {"Content-Length": len(framed)})))
            puts[-1].sendall(framed[: 15 * MIB])
        for put in puts:
            put.sendall(framed[15 * MIB :])
        self.assertEqual([put.recv(12) for put in puts], [b"HTTP/1.1 200"] * 5)
        self.assert_holds("0", body)

    def test_p2_c_signed_chunks_are_saved_only_if_every_signature_is_right(self):
        self.put("a", b"old")
        chunks = [noise(200_000), b"last", b""]
        body = b"".join(chunks)
        headers = self.chunked("a", body, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER")
        scope = headers["Authorization"].split("/", 1)[1].split(",")[0]
        signatures = [headers["Authorization"].split("Signature=")[1]]

        def sign(kind: str, *contents: bytes) -> bytes:
            statement = [f"AWS4-HMAC-SHA256-{kind}", headers["X-Amz-Date"], scope, signatures[-1]]
            statement += [hashlib.sha256(it).hexdigest() for it in contents]
            key = f"AWS4{self.front.keys[1]}".encode()
            for text in [*scope.split("/"), "\n".join(statement)]:
                key = hmac.digest(key, text.encode(), "sha256")
            signatures.append(key.hex())
            return key.hex().encode()

        framed = b"\r\n".join(
            b"%x;chunk-signature=%s\r\n%s" % (len(it), sign("PAYLOAD", b"", it), it)
            for it in chunks
        )
        signature = sign("TRAILER", self.trailer(body) + b"\n")
        framed += b"%s\r\nx-amz-trailer-signature:%s\r\n\r\n" % (self.trailer(body), signature)
        url = f"{self.front.endpoint}/{self.bucket}/a"
        for signature in signatures[1:]:
            answer = fetch("PUT", url, framed.replace(signature.encode(), b"0" * 64), headers)
            self.assert_error(answer, 403, "SignatureDoesNotMatch")
        self.assert_holds("a", b"old")
        self.assertEqual(fetch("PUT", url, framed, headers)[0], 200)
        self.assert_holds("a", body)

    def test_p5_one_key_cannot_take_all_the_memory_for_documents(self):
        keys = self.folder / "keys.toml"
        keys.write_text("".join(key_entry(name, "--grant=all:*") for name in ["rude", "other"]))
        self.use_front("--memory=32MiB", "--keys", keys)
        request = self.sign("POST", "?delete")
        head = lines(dict(request.headers) | {"Content-Length": 4 * MIB, "Expect": "100-continue"})
        # A document is asked for once it has its memory. These have all that their key may.
        for _ in range(8):
            self.assertEqual(self.start(request.url, "POST", head).recv(12), b"HTTP/1.1 100")
        for _ in range(40):
            self.start(request.url, "POST", head)
        doomed = {"Objects": [{"Key": f"{number:01000}"} for number in range(200)]}
        self.front.client(("other", "secret")).delete_objects(Bucket=self.bucket, Delete=doomed)

    @unittest.skipIf(resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 3000, "too few open files")
    def test_p5_puts_that_stall_inside_a_block_keep_no_page(self):
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        body = noise(8 * MIB)
        self.put("master", body)
        self.use_front("--memory=16MiB")
        url = self.url("stalled", "PUT")
        for _ in range(1200):
            put = self.start(url, "PUT", f"Content-Length: {MIB}\r\nExpect: 100-continue\r\n")
            self.assertEqual(put.recv(12), b"HTTP/1.1 100")
            put.sendall(body[:1000])
        self.put("small", b"x")
        self.assert_holds("master", body)
